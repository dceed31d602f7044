// Sends types whose bytes a compiler may take for padding, and returns how many of their bytes changed.
#include <algorithm>
#include <cstring>
#include <troth/troth.hpp>

namespace {

struct Flags {
  unsigned kind : 3;
  unsigned level : 9;
  double weight;
  bool last : 1;
};

// It keeps more than it declares.
struct alignas(8) Storage {
  char first;
};

}  // namespace

template <>
struct troth::value_traits<Flags> : troth::as_bytes {};
template <>
struct troth::value_traits<Storage> : troth::as_bytes {};

namespace {

template <class T>
long changed_bytes(const std::vector<T>& values) {
  const auto bytes = std::as_bytes(std::span(values));
  return std::ranges::count_if(bytes, [](std::byte each) { return each != std::byte{1}; });
}

template <class T>
troth::future<long> send() {
  std::vector<T> values(3);
  std::memset(static_cast<void*>(values.data()), 1, values.size() * sizeof(T));
  return troth::spawn<changed_bytes<T>>(values);
}

std::vector<troth::future<long>> root(const std::vector<std::string>& /*arguments*/) {
  return {send<Flags>(), send<std::array<Flags, 2>>(), send<Storage>()};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
