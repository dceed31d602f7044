// A parallel loop and reductions. Each halves its range at the middle again and again, so the order in which
// terms are combined depends only on their number.
#pragma once

#include <iterator>

#include "troth/spawn.hpp"

namespace troth {

struct index_range {
  std::int64_t begin = 0;
  std::int64_t end = 0;
  // The most that one task takes. 0 makes a few thousand tasks. It never changes a result.
  std::int64_t grain = 0;
};

namespace detail {

constexpr std::int64_t middle_of(std::int64_t begin, std::int64_t end) { return begin + (end - begin) / 2; }

// An argument of a loop's body. It is encoded once, and all the loop's tasks read it as an input.
template <class T>
struct LoopArgument {
  // NOLINTBEGIN(*-explicit-constructor)
  LoopArgument(future<T> given) : value(std::move(given)) {}
  LoopArgument(const T& given) : value(ready<T>(given)) {}
  template <std::convertible_to<T> Other>
    requires(!std::is_same_v<std::remove_cvref_t<Other>, T> || !std::is_reference_v<Other>)
  LoopArgument(Other&& given) : value(ready<T>(std::forward<Other>(given))) {}
  // NOLINTEND(*-explicit-constructor)

  future<T> value;
};

// `Leaf` makes the Total of a range, and `Join` that of two neighbouring ranges.
template <auto Leaf, auto Join, class Total, class... Shared>
future<Total> halve(index_range range, SourceLine where, const future<Shared>&... shared);

template <auto Leaf, auto Join, class Total, class... Shared>
future<Total> halve_later(index_range range, const future<Shared>&... shared) {
  return halve<Leaf, Join, Total>(range, SourceLine::here(), shared...);
}

template <auto Leaf, auto Join, class Total, class... Shared>
future<Total> halve(index_range range, SourceLine where, const future<Shared>&... shared) {
  constexpr std::int64_t usual_tasks = 4096;
  range.end = std::max(range.begin, range.end);
  if (range.grain <= 0) range.grain = 1 + (range.end - range.begin) / usual_tasks;
  if (range.end - range.begin <= range.grain)
    return troth::spawn<Leaf>(range.begin, range.end, shared..., where);
  const std::int64_t middle = middle_of(range.begin, range.end);
  constexpr auto half = troth::spawn<halve_later<Leaf, Join, Total, Shared...>>;
  future<Total> left = half(index_range{range.begin, middle, range.grain}, shared..., where);
  future<Total> right = half(index_range{middle, range.end, range.grain}, shared..., where);
  return troth::spawn<Join>(std::move(left), std::move(right), where);
}

template <auto Body, class Result, class... Shared>
struct Loop {
  static_assert(!is_a<Result, task>, "troth: the body of a loop must be a plain function, not a coroutine");
  using Total = std::conditional_t<std::is_void_v<Result>, NoValue, std::vector<Readable<Result>>>;

  auto operator()(index_range range, LoopArgument<Shared>... shared,
                  SourceLine where = SourceLine::here()) const {
    const future<Total> total = halve<run, join, Total>(range, where, shared.value...);
    return Access::recast<std::conditional_t<std::is_void_v<Result>, void, Total>>(total);
  }

 private:
  static Total run(std::int64_t begin, std::int64_t end, const Shared&... shared) {
    Total results;
    for (std::int64_t index = begin; index < end; ++index) {
      if constexpr (std::is_void_v<Result>) {
        Body(index, shared...);
      } else {
        results.push_back(Body(index, shared...));
      }
    }
    return results;
  }
  static Total join(Total left, [[maybe_unused]] Total right) {
    if constexpr (!std::is_void_v<Result>) std::ranges::move(right, std::back_inserter(left));
    return left;
  }
};

template <auto Term, auto Combine, class Total, class... Shared>
struct Reduction {
  static_assert(!is_a<Total, task> && !is_a<Total, future>,
                "troth: the term of a reduction must be a plain function that returns a value");

  future<Total> operator()(index_range range, LoopArgument<Shared>... shared,
                           SourceLine where = SourceLine::here()) const {
    return halve<run, join, Total>(range, where, shared.value...);
  }

 private:
  static Total run(std::int64_t begin, std::int64_t end, const Shared&... shared) {
    if (begin == end) throw error("a reduction needs at least one term");
    if (end - begin == 1) return Term(begin, shared...);
    Total left = run(begin, middle_of(begin, end), shared...);
    return join(std::move(left), run(middle_of(begin, end), end, shared...));
  }
  static Total join(Total left, Total right) { return Combine(std::move(left), std::move(right)); }
};

template <auto Body, class Result, std::integral Index, class... Parameters>
Loop<Body, Result, std::remove_cvref_t<Parameters>...> loop_for(Result (*)(Index, Parameters...));
template <auto Term, auto Combine, class Total, std::integral Index, class... Parameters>
Reduction<Term, Combine, Total, std::remove_cvref_t<Parameters>...> reduction_for(Total (*)(Index,
                                                                                            Parameters...));

template <auto Combine, class T>
future<T> combine_all(std::span<const future<T>> terms, SourceLine where) {
  if (terms.size() == 1) return terms[0];
  future<T> left = combine_all<Combine>(terms.first(terms.size() / 2), where);
  return troth::spawn<Combine>(std::move(left), combine_all<Combine>(terms.subspan(terms.size() / 2), where),
                               where);
}

}  // namespace detail

// parallel_for<body>({begin, end}, arguments...) calls body(i, arguments...) for each index. Its future gives
// the results in order, or is a future<void>.
template <auto Body>
inline constexpr decltype(detail::loop_for<Body>(detail::signature_of<Body>())) parallel_for{};

// parallel_reduce<term, combine>({begin, end}, arguments...) combines each term(i, arguments...).
template <auto Term, auto Combine>
inline constexpr decltype(detail::reduction_for<Term, Combine>(
    detail::signature_of<Term>())) parallel_reduce{};

// Combines the values of futures, in the same order.
template <auto Combine, class T>
future<T> reduce_futures(const std::vector<future<T>>& terms,
                         detail::SourceLine where = detail::SourceLine::here()) {
  if (terms.empty()) throw error("a reduction needs at least one term");
  return detail::combine_all<Combine>(std::span(terms), where);
}

}  // namespace troth
