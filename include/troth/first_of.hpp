// The first of many futures that is good. It goes by their order, and never by time.
#pragma once

#include "troth/spawn.hpp"

namespace troth {

template <class T>
struct found {
  std::uint64_t index;
  T value;
};

namespace detail {

inline constexpr hints promptly{.place = anywhere(), .manner = Manner::prompt};

// It halves the list, so that each future is passed on only log n times.
template <auto Good, class T>
struct [[gnu::visibility("hidden")]] FirstOf {
  using Outcome = std::optional<found<T>>;
  using Futures = std::vector<future<T>>;

  static Outcome judge(T value, std::uint64_t index) {
    if (!std::invoke(Good, std::as_const(value))) return std::nullopt;
    return found<T>{index, std::move(value)};
  }
  static future<Outcome> or_else(Outcome so_far, const Futures& rest, std::uint64_t index) {
    return so_far ? ready(std::move(so_far)) : search(rest, index);
  }
  static future<Outcome> search(std::span<const future<T>> all, std::uint64_t index) {
    if (all.empty()) return ready(Outcome());
    if (all.size() == 1) return troth::spawn<judge>(promptly, all.front(), index);
    const std::size_t half = all.size() / 2;
    future<Outcome> so_far = search(all.first(half), index);
    return troth::spawn<or_else>(promptly, std::move(so_far), Futures(all.begin() + half, all.end()),
                                 index + half);
  }
};

}  // namespace detail

// Gives the first whose value passes Good, or the first error before that. It reads no later one, and lets
// go of them, so those that are droppable are skipped.
template <auto Good, class T>
[[gnu::visibility("hidden")]] future<std::optional<found<T>>> first_of(
    std::vector<future<T>> futures) {  // NOLINT(*-value-param): the caller gives them up
  return detail::FirstOf<Good, T>::search(futures, 0);
}

}  // namespace troth
