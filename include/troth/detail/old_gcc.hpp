// GCC before 12.3 destroys the members of a braced struct twice if it is a temporary in a co_await
// expression. That would free a value early, so on those compilers `co_await spawn<f>(Struct{...})` does not
// compile.
#pragma once

#include "troth/detail/argument.hpp"
#include "troth/detail/frame.hpp"

namespace troth::detail {

#if defined(__GNUC__) && !defined(__clang__) && __GNUC__ * 100 + __GNUC_MINOR__ < 1203
inline constexpr bool destroys_temporaries_twice = true;
#else
inline constexpr bool destroys_temporaries_twice = false;
#endif

// An argument that is anything but a temporary T.
template <class T>
struct NamedArgument : Argument<T> {
  template <class Given>
    requires(!std::is_same_v<Given, T> && std::is_convertible_v<Given, Argument<T>>)
  NamedArgument(Given&& given) : Argument<T>(std::forward<Given>(given)) {}  // NOLINT(*-explicit-constructor)
};

template <class T>
using SafeArgument = std::conditional_t<destroys_temporaries_twice && std::is_aggregate_v<T> &&
                                            !std::is_trivially_destructible_v<T>,
                                        NamedArgument<T>, Argument<T>>;

// A future in every way, except that it cannot be awaited as a temporary.
template <class Future>
struct NamedBeforeAwait : Future {
  NamedBeforeAwait(Future future = {}) : Future(std::move(future)) {}  // NOLINT(*-explicit-constructor)

  ValueAwaiter<typename Future::value_type> operator co_await() const&& {
    static_assert(sizeof(Future) == 0,
                  "troth: this GCC miscompiles a temporary struct inside co_await; write "
                  "`auto result = spawn<f>(...);` and then `co_await result`, or use GCC 12.3 or later");
    return {};
  }
};

}  // namespace troth::detail
