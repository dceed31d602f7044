// Sorts the types that may be values.
#pragma once

#include <array>
#include <complex>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "troth/detail/members.hpp"

namespace troth {
template <class T>
class buffer;
template <class T>
class future;
template <class T>
class promise;
template <class T>
class task;
}  // namespace troth

namespace troth::detail {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Parts>
inline constexpr bool is_a<Template<Parts...>, Template> = true;

// For the static_assert of an overload that exists only to explain a mistake.
template <class...>
inline constexpr bool misused = false;

// Stands for void where an object is needed. It is encoded as nothing, like the result of a void task.
struct NoValue {};
template <class T>
using Readable = std::conditional_t<std::is_void_v<T>, NoValue, T>;

template <class T>
inline constexpr bool is_array = false;
template <class T, std::size_t N>
inline constexpr bool is_array<std::array<T, N>> = true;

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || is_a<T, std::complex>;
template <class T>
concept Sequence = is_a<T, std::vector> || is_a<T, std::basic_string>;
// A map or set. Its order must follow from its type, since only its elements travel.
template <class T>
concept Sorted = std::is_empty_v<typename T::key_compare> && requires(T sorted) {
  sorted.emplace_hint(sorted.end(), std::declval<typename T::value_type>());
};
template <class T>
concept Tuple = is_a<T, std::tuple> || is_a<T, std::pair>;
template <class T>
concept Struct = std::is_class_v<T> && std::is_aggregate_v<T> && !is_array<T>;

template <class... Types>
TypeList<Types...> list_of(const std::variant<Types...>&);

// The rest of a long double is padding.
inline constexpr std::size_t long_double_bytes = 10;

// A flat type has no padding and no handles, so its bytes are its encoding. Padding must stay out of an
// encoding, because a replay compares those.
template <class T>
consteval bool is_flat() {
  if constexpr (Scalar<T>) {
    return !std::is_same_v<T, long double> && !std::is_same_v<T, std::complex<long double>>;
  } else if constexpr (is_array<T>) {
    return std::tuple_size_v<T> > 0 && is_flat<typename T::value_type>();
  } else if constexpr (Struct<T> && std::is_trivially_copyable_v<T> && std::is_default_constructible_v<T>) {
    return []<class... Members>(TypeList<Members...>) {
      using HasBitField = decltype(Unpacker<sizeof...(Members)>::has_bit_field(std::declval<const T&>()));
      return (is_flat<Members>() && ...) && (sizeof(Members) + ... + 0) == sizeof(T) && !HasBitField::value;
    }(MemberTypes<T>{});
  } else {
    return false;
  }
}

// `Outer` are the types that enclose T, which end the search in a recursive struct.
template <class T, class... Outer>
consteval bool holds_promise() {
  [[maybe_unused]] const auto any = []<class... Parts>(TypeList<Parts...>) {
    return (holds_promise<Parts, T, Outer...>() || ...);
  };
  if constexpr (is_a<T, promise>) {
    return true;
  } else if constexpr (std::is_trivially_copyable_v<T> || (std::is_same_v<T, Outer> || ...)) {
    return false;
  } else if constexpr (is_a<T, std::vector> || is_a<T, std::optional> || is_array<T> || Sorted<T>) {
    return holds_promise<typename T::value_type, T, Outer...>();
  } else if constexpr (is_a<T, std::variant>) {
    return any(decltype(list_of(std::declval<T>())){});
  } else if constexpr (Tuple<T> || Struct<T>) {
    return any(MemberTypes<T>{});
  } else {
    return false;
  }
}

template <class T>
consteval void refuse_type() {
  constexpr bool borrowed = std::is_pointer_v<T> || is_a<T, std::basic_string_view> ||
                            is_a<T, std::reference_wrapper> || requires(T view) { view.subspan(0); };
  static_assert(!borrowed,
                "troth: a pointer or view cannot be a value or an argument, because it means nothing on "
                "another node; use std::vector, std::string or troth::buffer");
  constexpr bool hashed = requires { typename T::hasher; };
  static_assert(
      !hashed,
      "troth: an unordered container cannot be a value or an argument, because a copy of it may have "
      "another order; use std::map or std::set");
  static_assert(borrowed || hashed,
                "troth: this type cannot be a value or an argument; use numbers, plain structs, std::string, "
                "vector, array, map, set, optional, variant, pair, tuple, troth::future or troth::buffer");
}

}  // namespace troth::detail
