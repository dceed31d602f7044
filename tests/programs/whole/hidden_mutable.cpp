// Readers of a buffer whose elements have private members. The result is what each finds in one that is
// mutable, and then whether two readers of one that is not have the same memory.
#include <troth/troth.hpp>

namespace {

class Counter {
 public:
  explicit Counter(long first) : next_(first) {}
  long take() const { return next_++; }

 private:
  mutable long next_;
};

class Length {
  [[maybe_unused]] double metres_ = 0;
};

}  // namespace

template <>
struct troth::value_traits<Counter> : troth::as_bytes {};
template <>
struct troth::value_traits<Length> : troth::as_bytes {};

namespace {

struct Table {
  std::vector<char> filling;
  troth::buffer<std::array<Counter, 1>> counters;
};

long take_one(const Table& table) { return table.counters[0][0].take(); }
std::uintptr_t address_of(const troth::buffer<Length>& lengths) {
  return reinterpret_cast<std::uintptr_t>(lengths.data());
}

troth::task<std::string> root(std::vector<std::string> /*arguments*/) {
  Table made{std::vector<char>(9999), troth::buffer<std::array<Counter, 1>>(1)};
  made.counters.mutable_data()[0] = {Counter(0)};
  const auto table = troth::ready(std::move(made));
  std::string found;
  for (int turn = 0; turn < 6; ++turn) found += std::to_string(co_await troth::spawn<take_one>(table));
  const auto lengths = troth::ready(troth::buffer<Length>(1000));
  const std::uintptr_t address = co_await troth::spawn<address_of>(lengths);
  co_return found + (address == address_of(co_await lengths) ? " shared" : " copied");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
