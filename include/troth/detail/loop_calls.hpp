// Each call in a loop starts in the floating-point mode that a task does, so that the grain changes nothing.
//
// Setting that mode costs ten times as much as a simple term. So calls that write no memory go without, and
// are made again with it if the mode or its flags then turn out to have changed. See journal/loops.md.
#pragma once

#include "troth/detail/calls.hpp"

namespace troth::detail {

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
#if defined(__clang__) && !defined(__FAST_MATH__)
  return [](std::remove_reference_t<Operands>*... operands) {
    char mark = 0;
    char* const any_byte = detail::unknown_to_compiler(&mark);
    const bool calls = detail::unknown_to_compiler(false);
    *any_byte = 1;
    if (calls) static_cast<void>(Function(static_cast<Operands&&>(*operands)...));
    return __builtin_constant_p(*any_byte) != 0;
  }(detail::unknown_to_compiler<std::remove_reference_t<Operands>*>(nullptr)...);
#else
  // GCC would answer for the path with no call. With -ffast-math, two copies of a function may round
  // differently.
  return false;
#endif
}

}  // namespace troth::detail
