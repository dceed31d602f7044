// What keeps the grain and the clock from changing the result of a call in a loop.
//
// Its code exists once. A compiler may order the arithmetic of each copy in its own way, and even with no
// options that decides which of two NaNs comes out.
//
// It starts in the floating-point mode that a task does. Setting that costs ten times as much as a simple
// term. So calls that write no memory go without, and are made again with it if the mode or its flags then
// turn out to have changed. See journal/tasks/loops.md.
#pragma once

#include "troth/detail/sharing.hpp"

#ifdef __clang__
#define TROTH_ONE_COPY gnu::noinline
#else
#define TROTH_ONE_COPY gnu::noipa
#endif

namespace troth::detail {

// A call may change such an argument, and a copy costs little.
template <class T>
concept CopiedForEachCall =
    holds<AnyChangeable, T> && std::is_trivially_copy_constructible_v<T> && sizeof(T) < least_shared_bytes;
template <class T>
using ForOneCall = std::conditional_t<CopiedForEachCall<T>, const T, const T&>;

// A call may see what the earlier calls of its task did to such an argument.
template <class T>
concept JoinsCalls = holds<AnyChangeable, T> && !CopiedForEachCall<T>;

// What `load` makes of it may differ from what was saved, if only in the order of a hash table.
struct AnyInexact {
  template <class T>
  static constexpr bool passes = is_a<T, any> || (Saved<T> && !requires { requires value_traits<T>::exact; });
};

// How much of an argument each task must decode for itself, since it JoinsCalls.
template <class T>
std::uint32_t unshared_bytes(Parcel& value) {
  if constexpr (LedByAny<T>) {
    if (detail::shared_bytes<T>(value) != 0) return 0;
  }
  return !JoinsCalls<T> ? 0 : HasOwnCode<T> ? value.total_bytes : value.body_bytes;
}

// The compiler must finish computing the value before this, and cannot use it until after. So it cannot
// fuse or regroup the arithmetic of two calls, whatever its options allow.
template <class T>
void settle(T& value) {
  if constexpr (std::is_same_v<T, double> || std::is_same_v<T, float>) {
    asm volatile("" : "+x"(value) : : "memory");
  } else if constexpr (std::is_integral_v<T>) {
    asm volatile("" : "+r"(value) : : "memory");
  } else {
    asm volatile("" : : "r"(std::addressof(value)) : "memory");
  }
}

template <class... Values>
void begin_call(Values&... operands) {
  (detail::settle(operands), ...);
  reset_float_mode();
}

// For results that are about to be encoded. Their hooks must not meet the mode that the last call left.
template <class T>
void end_calls(T& results) {
  if constexpr (HasOwnCode<T>) detail::begin_call(results);
}

// Whether the calls since begin_call(), which gave `results`, each began in that mode too.
template <class T>
bool ends_unchanged(T& results) {
  detail::settle(results);
  return has_first_float_mode();
}

template <class T>
[[gnu::always_inline]] inline T unknown_to_compiler(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

// Whether the compiler has proved that Function writes no memory but its own, with any operands. It then
// knows that a byte which could be any other is unchanged after a call. The call is never made.
template <auto Function, class... Operands>
[[gnu::noinline]] bool writes_nothing() {
#ifdef __clang__
  return [](std::remove_reference_t<Operands>*... operands) {
    char mark = 0;
    char* const any_byte = detail::unknown_to_compiler(&mark);
    const bool calls = detail::unknown_to_compiler(false);
    *any_byte = 1;
    if (calls) static_cast<void>(Function(static_cast<Operands&&>(*operands)...));
    return __builtin_constant_p(*any_byte) != 0;
  }(detail::unknown_to_compiler<std::remove_reference_t<Operands>*>(nullptr)...);
#else
  // GCC would answer for the path with no call.
  return false;
#endif
}

}  // namespace troth::detail
