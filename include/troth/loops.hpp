// A parallel loop and reductions. Each halves its range at the middle again and again, so the order in which
// terms are combined depends only on their number.
#pragma once

#include <iterator>
#include <limits>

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

template <class Index>
void check_range(index_range range) {
  if (range.end <= range.begin) return;
  const auto fits = [](std::int64_t index) {
    return (index >= 0 || std::is_signed_v<Index>)&&static_cast<std::int64_t>(static_cast<Index>(index)) ==
           index;
  };
  const auto refuse = [&](const char* reason) {
    throw error("the range from " + std::to_string(range.begin) + " to " + std::to_string(range.end) +
                reason);
  };
  if (!fits(range.begin) || !fits(range.end - 1))
    refuse(" does not fit the type of the loop's index; have its function take a std::int64_t");
  if (range.begin < 0 && range.end > INT64_MAX + range.begin) refuse(" has over 2^63 indices");
}

// The compiler must finish computing the value before this, and cannot use it until after.
template <class T>
void settle(T& value) {
  asm volatile("" : : "r"(std::addressof(value)) : "memory");
}

// Each call in a loop starts in the floating-point mode that a task does, so that the grain changes nothing.
template <class... Values>
void begin_call(Values&... operands) {
  (detail::settle(operands), ...);
  reset_float_mode();
}

// An argument of a loop's body. It is encoded once, and all the loop's tasks read it as an input.
template <class T>
struct LoopArgument {
  // NOLINTBEGIN(*-explicit-constructor)
  LoopArgument(future<T> given) : value(std::move(given)) {}
  LoopArgument(const T& given) : value(troth::ready<T>(given)) { detail::refuse_slicing<T, const T&>(); }
  template <std::convertible_to<T> Other>
    requires(!std::is_same_v<std::remove_cvref_t<Other>, T> || !std::is_reference_v<Other>)
  LoopArgument(Other&& given) : value(troth::ready<T>(detail::convert<T>(std::forward<Other>(given)))) {}
  // NOLINTEND(*-explicit-constructor)

  future<T> value;
};

// `Leaf` makes the Total of a range, and `Join` that of two neighbouring ranges.
template <auto Leaf, auto Join, class Total, class... Shared>
future<Total> halve(index_range range, SourceLine where, const future<Shared>&... shared);

template <auto Leaf, auto Join, class Total, class... Shared>
future<Total> halve_later(index_range range, const future<Shared>&... shared) {
  return detail::halve<Leaf, Join, Total>(range, SourceLine::here(), shared...);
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

template <auto Body, class Result, class Index, class... Shared>
struct [[gnu::visibility("hidden")]] Loop {
  static_assert(!is_a<Result, task>, "troth: the body of a loop must be a plain function, not a coroutine");
  using Total = std::conditional_t<std::is_void_v<Result>, NoValue, std::vector<Readable<Result>>>;

  auto operator()(index_range range, LoopArgument<Shared>... shared,
                  SourceLine where = SourceLine::here()) const {
    check_range<Index>(range);
    const future<Total> total = detail::halve<run, join, Total>(range, where, shared.value...);
    return Access::recast<std::conditional_t<std::is_void_v<Result>, void, Total>>(total);
  }

 private:
  static Total run(std::int64_t begin, std::int64_t end, const Shared&... shared) {
    Total results;
    for (std::int64_t index = begin; index < end; ++index) {
      detail::begin_call(index, results);
      if constexpr (std::is_void_v<Result>) {
        Body(static_cast<Index>(index), shared...);
      } else {
        results.push_back(Body(static_cast<Index>(index), shared...));
      }
    }
    return results;
  }
  static Total join(Total left, [[maybe_unused]] Total right) {
    if constexpr (!std::is_void_v<Result>) std::ranges::move(right, std::back_inserter(left));
    return left;
  }
};

// Whether a To can stand for every From.
template <class From, class To>
consteval bool widens() {
  if constexpr (std::is_arithmetic_v<From> && std::is_arithmetic_v<To>) {
    return std::numeric_limits<From>::digits <= std::numeric_limits<To>::digits &&
           (std::is_signed_v<To> || !std::is_signed_v<From>)&&(std::is_integral_v<From> ||
                                                               !std::is_integral_v<To>);
  } else {
    return std::is_same_v<From, To> || (std::is_convertible_v<From, To> && !std::is_convertible_v<To, From>);
  }
}

template <auto Combine, class T>
using Combined = std::remove_cvref_t<decltype(Combine(std::declval<T>(), std::declval<T>()))>;

template <class Result, class Left, class Right>
consteval bool takes_its_result(Result (*)(Left, Right)) {
  using Plain = std::remove_cvref_t<Result>;
  return std::is_same_v<Plain, std::remove_cvref_t<Left>> &&
         std::is_same_v<Plain, std::remove_cvref_t<Right>>;
}

// Converts to the numbers that hold every Total, or else to those that do not.
template <class Total, bool Holds>
struct AnyNumber {
  template <class To>
    requires(std::is_arithmetic_v<To> && widens<Total, To>() == Holds)
  operator To() const {  // NOLINT(*-explicit-constructor)
    __builtin_unreachable();
  }
};

template <class Result, class Left, class Right, class... Defaulted>
consteval bool takes_a_number(Result (*)(Left, Right, Defaulted...)) {
  return std::is_arithmetic_v<std::remove_cvref_t<Left>> || std::is_arithmetic_v<std::remove_cvref_t<Right>>;
}

// Either operand may be the total of many terms. Braces fit no parameter whose type is deduced, so they never
// instantiate a generic function with a probe.
template <auto Combine, class Total>
consteval bool narrows_an_operand() {
  if constexpr (std::is_arithmetic_v<Total>) {
    using Wide = AnyNumber<Total, true>;
    using Narrow = AnyNumber<Total, false>;
    return (
               requires { Combine({Narrow{}}, Total{}); } && !requires { Combine({Wide{}}, Total{}); }) ||
           (
               requires { Combine(Total{}, {Narrow{}}); } && !requires { Combine(Total{}, {Wide{}}); });
  } else {
    return !std::is_enum_v<Total> && requires { requires detail::takes_a_number(decltype(+Combine){}); };
  }
}

// The type that holds both a term and what two are combined to.
template <auto Combine, class Term>
struct TotalOf {
  using Joined = Combined<Combine, Term>;
  using Type = std::conditional_t<widens<Joined, Term>(), Term, Joined>;
  static_assert(
      ((widens<Term, Type>() && widens<Combined<Combine, Type>, Type>()) ||
       requires { requires detail::takes_its_result(decltype(+Combine){}); }),
      "troth: the terms of a reduction and what combines them must fit one type; return the same from both");
  static_assert(
      !narrows_an_operand<Combine, Type>(),
      "troth: what combines a reduction's terms also combines their totals, so each of its parameters "
      "must hold a total; give it two parameters of the type that it and the terms return");
};

template <auto Term, auto Combine, class Result, class Index, class... Shared>
struct [[gnu::visibility("hidden")]] Reduction {
  static_assert(!is_a<Result, task> && !is_a<Result, future>,
                "troth: the term of a reduction must be a plain function that returns a value");
  using Total = typename TotalOf<Combine, Result>::Type;

  future<Total> operator()(index_range range, LoopArgument<Shared>... shared,
                           SourceLine where = SourceLine::here()) const {
    check_range<Index>(range);
    return detail::halve<run, join, Total>(range, where, shared.value...);
  }

 private:
  static Total run(std::int64_t begin, std::int64_t end, const Shared&... shared) {
    if (begin == end) throw error("a reduction needs at least one term");
    if (end - begin == 1) {
      detail::begin_call(begin);
      return Term(static_cast<Index>(begin), shared...);
    }
    Total left = run(begin, middle_of(begin, end), shared...);
    detail::settle(left);
    return join(std::move(left), run(middle_of(begin, end), end, shared...));
  }
  static Total join(Total left, Total right) {
    detail::begin_call(left, right);
    return Combine(std::move(left), std::move(right));
  }
};

template <auto Body, class Result, std::integral Index, class... Parameters>
Loop<Body, std::remove_cv_t<Result>, Index, std::remove_cvref_t<Parameters>...> loop_for(
    Result (*)(Index, Parameters...));
template <auto Term, auto Combine, class Result, std::integral Index, class... Parameters>
Reduction<Term, Combine, std::remove_cv_t<Result>, Index, std::remove_cvref_t<Parameters>...> reduction_for(
    Result (*)(Index, Parameters...));

template <auto Combine, class T>
[[gnu::visibility("hidden")]] future<T> combine_all(std::span<const future<T>> terms, SourceLine where) {
  if (terms.size() == 1) return terms[0];
  future<T> left = detail::combine_all<Combine>(terms.first(terms.size() / 2), where);
  return troth::spawn<Combine>(std::move(left),
                               detail::combine_all<Combine>(terms.subspan(terms.size() / 2), where), where);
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
[[gnu::visibility("hidden")]] future<T> reduce_futures(
    const std::vector<future<T>>& terms, detail::SourceLine where = detail::SourceLine::here()) {
  if (terms.empty()) throw error("a reduction needs at least one term");
  return detail::combine_all<Combine>(std::span(terms), where);
}

}  // namespace troth
