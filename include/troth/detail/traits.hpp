// Sorts the types that may be values.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <complex>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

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

template <class T>
inline constexpr bool is_array = false;
template <class T, std::size_t N>
inline constexpr bool is_array<std::array<T, N>> = true;

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || is_a<T, std::complex>;
template <class T>
concept Sequence = is_a<T, std::vector> || is_a<T, std::basic_string>;
template <class T>
concept Tuple = is_a<T, std::tuple> || is_a<T, std::pair>;
template <class T>
concept Struct = std::is_class_v<T> && std::is_aggregate_v<T> && !is_array<T>;

// Stands for any member. It never copies, since a struct that holds promises may only claim to be copyable.
template <std::size_t>
struct AnyMember {
  template <class Member>
  operator Member() const&& {  // NOLINT(*-explicit-constructor)
    __builtin_unreachable();
  }
};

template <class T, std::size_t... Index>
constexpr bool has_initialisers(std::index_sequence<Index...>) {
  return requires { T{AnyMember<Index>{}...}; };
}

// PFR's own count fails on such structs. Too few initialisers fail too, if a later member has no default.
template <class T, std::size_t Count = 0>
constexpr std::size_t member_count() {
  static_assert(Count <= 100, "troth: a struct may have at most 100 members, and no C array");
  if constexpr (Count > 100 || (has_initialisers<T>(std::make_index_sequence<Count>{}) &&
                                !has_initialisers<T>(std::make_index_sequence<Count + 1>{}))) {
    return Count;
  } else {
    return member_count<T, Count + 1>();
  }
}

// The members of a tuple or struct, as a tuple of references.
template <class T>
auto members(const T& value) {
  if constexpr (Tuple<T>) {
    return std::apply([](const auto&... member) { return std::tie(member...); }, value);
  } else {
    namespace pfr = boost::pfr::detail;
    constexpr std::size_t count = member_count<T>();
    return pfr::make_conststdtiedtuple_from_tietuple(pfr::tie_as_tuple(value, pfr::size_t_<count>{}),
                                                     std::make_index_sequence<count>{});
  }
}

template <class... Types>
struct TypeList {};

template <class... Types>
TypeList<std::remove_cvref_t<Types>...> list_of(const std::tuple<Types...>&);
template <class... Types>
TypeList<Types...> list_of(const std::variant<Types...>&);

template <class T>
using MemberTypes = decltype(list_of(members(std::declval<const T&>())));

// A flat type has no padding and no handles, so its bytes are its encoding.
template <class T>
consteval bool is_flat() {
  if constexpr (Scalar<T>) {
    return true;
  } else if constexpr (is_array<T>) {
    return std::tuple_size_v<T> > 0 && is_flat<typename T::value_type>();
  } else if constexpr (Struct<T> && std::is_trivially_copyable_v<T>) {
    return []<class... Members>(TypeList<Members...>) {
      return (is_flat<Members>() && ...) && (sizeof(Members) + ... + 0) == sizeof(T);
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
  } else if constexpr (is_a<T, std::vector> || is_a<T, std::optional> || is_array<T>) {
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
  static_assert(borrowed,
                "troth: this type cannot be a value or an argument; use numbers, plain structs, std::string, "
                "vector, array, optional, variant, pair, tuple, troth::future or troth::buffer");
}

}  // namespace troth::detail
