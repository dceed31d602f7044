#include "rma/code.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace troth::rma {
namespace {

// Past the end it gives zeros, and remembers that it failed.
class Reader {
 public:
  explicit Reader(Bytes code) : rest_(code) {}

  [[nodiscard]] bool at_end() const { return rest_.empty(); }
  [[nodiscard]] bool failed() const { return failed_; }
  void check(bool holds) { failed_ |= !holds; }

  Bytes bytes(std::size_t size) {
    check(size <= rest_.size());
    const Bytes front = rest_.first(std::min(size, rest_.size()));
    rest_ = rest_.subspan(front.size());
    return front;
  }
  std::uint8_t byte() {
    if (rest_.empty()) [[unlikely]] {
      failed_ = true;
      return 0;
    }
    return std::to_integer<std::uint8_t>(std::exchange(rest_, rest_.subspan(1)).front());
  }
  std::uint64_t fixed() {
    std::uint64_t value = 0;
    if (const Bytes front = bytes(sizeof value); front.size() == sizeof value)
      std::memcpy(&value, front.data(), sizeof value);
    return value;
  }
  [[gnu::always_inline]] std::uint64_t number() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const std::uint8_t part = byte();
      value |= std::uint64_t{part & 0x7fU} << shift;
      if (part < 0x80) return value;
    }
    check(false);
    return 0;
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
  Bytes rest_;
  bool failed_ = false;
};

Word read_word(Reader& in) {
  const std::uint8_t place = in.byte();
  return {static_cast<std::uint8_t>(place >> table_shift),
          static_cast<std::uint8_t>(place % Table::max_words), in.short_number()};
}

void read_notice(Reader& in, Notice& notice, std::size_t index) {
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

void read_arguments(Reader& in, Step& step, std::size_t index) {
  switch (step.verb) {
    case Verb::get:
      return;
    case Verb::fetch_add:
      step.operand = in.fixed();
      return;
    case Verb::compare_swap:
      step.expected = in.number();
      [[fallthrough]];
    case Verb::put:
    case Verb::swap:
      step.operand = in.number();
      return;
    case Verb::enlist:
      step.contents = in.bytes(in.byte());
      return in.check(step.contents.size() <= max_node_contents);
    case Verb::branch:
      step.target = in.byte();
      step.condition = {in.step_before(index), static_cast<Test>(in.byte()), ~in.number(), in.number()};
      return in.check(step.target > index && step.condition.test <= Test::at_least);
    case Verb::notify:
    case Verb::deliver:
    case Verb::answer:
      return read_notice(in, step.notice, index);
    case Verb::fetch:
      read_notice(in, step.notice, index);
      step.source = in.step_before(index);
      step.extent = {in.number(), ~in.number(), ~in.number(), in.short_number()};
      return;
  }
  in.check(false);
}

}  // namespace

std::optional<Word> first_word(Bytes code) {
  Reader in(code);
  if (!has_word(static_cast<Verb>(in.byte() & ~checks_generation))) return {};
  return read_word(in);
}

std::string_view Program::read(Bytes code) {
  Reader in(code);
  delivers_ = false;
  for (count_ = 0; !in.at_end() && !in.failed(); ++count_) {
    if (count_ == max_steps) return "a chain has too many steps";
    Step& step = steps_[count_];
    const std::uint8_t first = in.byte();
    step.verb = static_cast<Verb>(first & ~checks_generation);
    if (has_word(step.verb)) {
      step.word = read_word(in);
      step.generation = (first & checks_generation) != 0 ? Generation(in.short_number()) : std::nullopt;
    }
    read_arguments(in, step, count_);
    if (step.verb == Verb::deliver) in.check(!std::exchange(delivers_, true));
  }
  return in.failed() ? "a chain has a malformed step" : "";
}

}  // namespace troth::rma
