// Sends a generated type between nodes in each way that a value can go; see generate_types.py.
#pragma once

#include "cases.hpp"

template <auto Make>
auto made_from(std::uint64_t dice) {
  return Make(dice);
}

template <auto Hash, class Parameter>
std::uint64_t hash_of(Parameter value) {
  std::uint64_t hash = 0;
  Hash(hash, value);
  return hash;
}

template <auto Make, auto Hash>
task<> trips_of(std::uint64_t number) {
  using T = decltype(made_from<Make>(0));
  constexpr auto by_reference = &hash_of<Hash, const T&>;
  const std::string which = "T" + std::to_string(number);
  for (std::uint64_t dice = number; dice < number + 3; ++dice) {
    const T local = made_from<Make>(dice);
    const std::uint64_t wanted = by_reference(local);
    const future<T> value = spawn<made_from<Make>>(on(1), dice);
    expect(co_await spawn<by_reference>(on(2), value) == wanted, which);
    expect(co_await spawn<hash_of<Hash, T>>(on(1), local) == wanted, which);
    expect(by_reference(co_await value) == wanted, which);
  }
}
