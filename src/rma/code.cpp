#include "rma/code.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace troth::rma {
namespace {

// Past the end it gives zeros, and remembers that it failed. Its users are inline, so it stays in registers.
class Reader {
 public:
  explicit Reader(Bytes code) : place_(code.data()), end_(code.data() + code.size()) {}

  [[nodiscard]] bool at_end() const { return place_ == end_; }
  [[nodiscard]] bool failed() const { return failed_; }
  void check(bool holds) { failed_ |= !holds; }

  Bytes bytes(std::size_t size) {
    if (size > static_cast<std::size_t>(end_ - place_)) [[unlikely]] {
      failed_ = true;
      return {};
    }
    return {std::exchange(place_, place_ + size), size};
  }
  template <class T>
  T fixed() {
    T value = 0;
    if (const Bytes front = bytes(sizeof value); !front.empty())
      std::memcpy(&value, front.data(), sizeof value);
    return value;
  }
  std::uint8_t byte() { return fixed<std::uint8_t>(); }
  std::uint64_t number() {
    const std::uint8_t first = byte();
    if (first < four_bytes_mark) return first;
    return first == four_bytes_mark ? fixed<std::uint32_t>() : fixed<std::uint64_t>();
  }
  std::uint32_t short_number() {
    const std::uint64_t value = number();
    check(value <= UINT32_MAX);
    return static_cast<std::uint32_t>(value);
  }
  std::uint8_t step_before(std::size_t index) {
    const std::uint8_t step = byte();
    check(step < index);
    return step;
  }

 private:
  const std::byte* place_;
  const std::byte* end_;
  bool failed_ = false;
};

[[gnu::always_inline]] inline void read_notice(Reader& in, Notice& notice, std::size_t index) {
  unsigned masks = in.byte();
  notice.tag = in.number();
  for (Operand& word : notice.words) {
    if ((masks >> result_shift & 1) != 0) {
      word = Result{in.step_before(index)};
    } else {
      word = (masks & 1) != 0 ? in.number() : 0;
    }
    masks >>= 1;
  }
}

[[gnu::always_inline]] inline void read_arguments(Reader& in, Step& step, std::size_t index) {
  switch (step.verb) {
    case Verb::get:
      return;
    case Verb::compare_swap:
      step.expected = in.number();
      [[fallthrough]];
    case Verb::put:
    case Verb::swap:
    case Verb::fetch_add:
      step.operand = in.number();
      return;
    case Verb::enlist:
      step.contents = in.bytes(in.byte());
      return in.check(step.contents.size() <= max_node_contents);
    case Verb::branch:
      step.target = in.byte();
      step.condition = {in.step_before(index), static_cast<Test>(in.byte()), in.number() - 1, in.number()};
      return in.check(step.target > index && step.condition.test <= Test::at_least);
    case Verb::notify:
    case Verb::deliver:
    case Verb::answer:
      return read_notice(in, step.notice, index);
    case Verb::fetch:
      read_notice(in, step.notice, index);
      step.source = in.step_before(index);
      step.extent = {in.number(), in.number() - 1, in.number() - 1, in.short_number() - 1};
      return;
  }
  in.check(false);
}

}  // namespace

std::string_view Program::read(Bytes code) {
  Reader in(code);
  std::size_t count = 0;
  std::size_t deliveries = 0;
  for (; !in.at_end() && !in.failed(); ++count) {
    if (count == max_steps) return "a chain has too many steps";
    Step& step = steps_[count];
    const std::uint8_t first = in.byte();
    step.verb = verb_in(first);
    if (has_word(step.verb)) {
      const std::uint8_t place = in.byte();
      step.word = word_at(place, in.fixed<std::uint32_t>());
      step.generation =
          (first & checks_generation) != 0 ? Generation(in.fixed<std::uint32_t>()) : std::nullopt;
    }
    read_arguments(in, step, count);
    deliveries += step.verb == Verb::deliver ? 1 : 0;
  }
  count_ = count;
  delivers_ = deliveries != 0;
  return in.failed() || deliveries > 1 ? "a chain has a malformed step" : "";
}

}  // namespace troth::rma
