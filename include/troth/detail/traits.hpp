// Sorts the types that may be values.
#pragma once

#include <array>
#include <complex>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "troth/detail/members.hpp"

namespace troth {
template <class Calls>
class any;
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
inline constexpr bool is_span = false;
template <class T, std::size_t N>
inline constexpr bool is_span<std::span<T, N>> = true;

// Of the runtime's memory, in which coroutines keep their variables.
inline constexpr std::size_t most_alignment = 64;

// Each of these names exact types, since a class derived from one may have more members.
template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> ||
                 (is_a<T, std::complex> && std::is_arithmetic_v<typename T::value_type>);
template <class T>
concept Sequence = is_a<T, std::vector> || is_a<T, std::basic_string>;
// Its order must follow from its type, since only its elements travel.
template <class T>
concept Sorted = (is_a<T, std::map> || is_a<T, std::set> || is_a<T, std::multimap> ||
                  is_a<T, std::multiset>)&&std::is_empty_v<typename T::key_compare>;
template <class T>
concept Tuple = is_a<T, std::tuple> || is_a<T, std::pair>;
template <class T>
concept Struct = std::is_class_v<T> && std::is_aggregate_v<T> && !is_array<T> && !Declared<T>;

// Calls `visitor` with what T's hook saves: the elements of a tuple, or else the one value.
template <Saved T, class Visitor>
auto with_saved(const T& value, const Visitor& visitor) {
  const auto& saved = value_traits<T>::save(value);
  if constexpr (is_a<std::remove_cvref_t<decltype(saved)>, std::tuple>) {
    return std::apply(visitor, saved);
  } else {
    return visitor(saved);
  }
}

struct ListSaved {
  template <class... Parts>
  TypeList<Parts...> operator()(const Parts&... /*parts*/) const {
    return {};
  }
};

template <class... Types>
TypeList<std::remove_cv_t<Types>...> list_of(const std::variant<Types...>&);

// The types that a T is made of. What a future or a buffer refers to is not among them.
template <class T>
consteval auto parts_of() {
  if constexpr (Saved<T>) {
    return decltype(detail::with_saved(std::declval<const T&>(), ListSaved{})){};
  } else if constexpr (Sequence<T> || Sorted<T> || is_array<T> || is_a<T, std::optional>) {
    return TypeList<std::remove_cv_t<typename T::value_type>>{};
  } else if constexpr (is_a<T, std::variant>) {
    return decltype(detail::list_of(std::declval<T>())){};
  } else if constexpr (Tuple<T> || Struct<T>) {
    return MemberTypes<T>{};
  } else {
    return TypeList<>{};
  }
}

// Whether a part of T, at any depth, passes `Test`. `Outer` are the types that enclose T, which end the
// search in a recursive struct.
template <class Test, class T, class... Outer>
consteval bool has_part() {
  if constexpr ((std::is_same_v<T, Outer> || ...)) {
    return false;
  } else {
    return []<class... Parts>(TypeList<Parts...>) {
      return ((Test::template passes<Parts> || has_part<Test, Parts, T, Outer...>()) || ...);
    }(parts_of<T>());
  }
}

template <class Test, class T>
inline constexpr bool holds = Test::template passes<T> || has_part<Test, T>();

template <template <class...> class Template>
struct Any {
  template <class T>
  static constexpr bool passes = is_a<T, Template>;
};

template <class Wanted>
struct Exactly {
  template <class T>
  static constexpr bool passes = std::is_same_v<T, Wanted>;
};

template <class T>
concept Recursive = (Struct<T> || Saved<T>)&&has_part<Exactly<T>, T>();

// The rest of a long double is padding.
inline constexpr std::size_t long_double_bytes = 10;

// A flat type's bytes are its encoding. It has no handles, and no padding unless it is declared as bytes:
// padding is kept out of an encoding, because a replay compares those.
template <class T>
consteval bool is_flat() {
  check_hook<T>();
  if constexpr (Saved<T>) {
    return false;
  } else if constexpr (AsBytes<T>) {
    static_assert(
        std::is_trivially_copyable_v<T>,
        "troth: as_bytes is for a trivially copyable type; give its value_traits a save and a load");
    return true;
  } else if constexpr (Scalar<T>) {
    return !std::is_same_v<T, long double> && !std::is_same_v<T, std::complex<long double>>;
  } else if constexpr (is_array<T>) {
    return std::tuple_size_v<T> > 0 && std::is_trivially_copyable_v<T> &&
           is_flat<std::remove_cv_t<typename T::value_type>>();
  } else if constexpr (Struct<T> && std::is_trivially_copyable_v<T> && std::is_default_constructible_v<T>) {
    return []<class... Members>(TypeList<Members...>) {
      return (is_flat<Members>() && ...) && (sizeof(Members) + ... + 0) == sizeof(T) &&
             !DescriptionOf<T>::has_bit_field;
    }(MemberTypes<T>{});
  } else {
    return false;
  }
}

// A sequence of these is encoded as its bytes.
template <class T>
concept FlatElement = is_flat<T>() && !std::is_same_v<T, bool>;

struct AnyAsBytes {
  template <class T>
  static constexpr bool passes = AsBytes<T>;
};

// Whether every byte of the type belongs to its value.
template <class T>
consteval bool is_dense() {
  if constexpr (Struct<T>) {
    // A buffer's element may have C arrays, which is_flat would refuse.
    if constexpr (obstacle_in<T>() == Obstacle::none) {
      return []<class... Members>(TypeList<Members...>) {
        return (is_dense<Members>() && ...) && (sizeof(Members) + ... + 0) == sizeof(T) &&
               !DescriptionOf<T>::has_bit_field;
      }(typename DescriptionOf<T>::Types{});
    }
  } else if constexpr (is_array<T>) {
    return std::tuple_size_v<T> > 0 && is_dense<std::remove_cv_t<typename T::value_type>>();
  } else if constexpr (Scalar<T>) {
    return is_flat<T>();
  }
  return false;
}

// Of a plain type's members. Those of a class that is declared as bytes are `unseen`.
enum class Mutability : std::uint8_t { constant, unseen, any };

template <class T, Mutability Allowed = Mutability::any>
consteval bool is_plain();

template <Mutability Allowed, class... Types>
consteval bool are_plain(TypeList<Types...>) {
  return (is_plain<Types, Allowed>() && ...);
}

// A plain type's bytes, padding and all, can be shown to mean the same on every node.
template <class T, Mutability Allowed>
consteval bool is_plain() {
  if constexpr (std::is_array_v<T> || std::is_const_v<T>) {
    return is_plain<std::remove_const_t<std::remove_extent_t<T>>, Allowed>();
  } else if constexpr (std::is_reference_v<T> || !std::is_trivially_copyable_v<T>) {
    return false;
  } else if constexpr (check_hook<T>(); Saved<T>) {
    return false;
  } else if constexpr (Scalar<T>) {
    return true;
  } else if constexpr (AsBytes<T>) {
    return Allowed != Mutability::constant || DeclaredShareable<T>;
  } else if constexpr (is_array<T> || is_a<T, std::optional>) {
    return is_plain<typename T::value_type, Allowed>();
  } else if constexpr (is_a<T, std::variant> || Tuple<T>) {
    return detail::are_plain<Allowed>(parts_of<T>());
  } else if constexpr (!Struct<T>) {
    return !std::is_class_v<T> && !std::is_union_v<T> && !std::is_pointer_v<T> &&
           !std::is_member_pointer_v<T>;
  } else if constexpr (obstacle_in<T>() == Obstacle::none) {
    return (Allowed == Mutability::any || !DescriptionOf<T>::has_mutable) &&
           detail::are_plain<Allowed>(typename DescriptionOf<T>::Types{});
  } else if constexpr (obstacle_in<T>() == Obstacle::array) {
    constexpr std::size_t count = braces_count<T>();
    return count != 0 && (Allowed == Mutability::any || !DescriptionOf<T, count>::has_mutable) &&
           detail::are_plain<Allowed>(typename DescriptionOf<T, count>::Types{});
  } else {
    return false;
  }
}

template <class T>
concept MutableElement = !is_plain<T, Mutability::unseen>();
template <class T>
concept UnseenElement = !MutableElement<T> && !is_plain<T, Mutability::constant>();

template <class T>
union Specimen {
  constexpr Specimen() : nothing(1) {}

  char nothing;
  T value;
};
template <class T>
[[gnu::visibility("hidden")]] constinit inline const Specimen<T> constant_specimen{};

bool is_read_only(const void* constant) noexcept;

// The compiler sees private members too, and puts a constant in read-only memory only if none is mutable.
template <class T>
bool hides_mutable_member() noexcept {
  static const bool hides = !is_read_only(&constant_specimen<T>);
  return hides;
}

// Whether the elements of any of the program's buffers do. It is settled as the program's code is loaded.
extern bool any_element_hides_mutable;
template <class T>
[[gnu::visibility("hidden")]] inline const bool is_counted = any_element_hides_mutable |=
    hides_mutable_member<T>();

// Whether its readers could change it, so that no two buffers of it may share their memory.
template <class T>
bool is_mutable_element() {
  if constexpr (UnseenElement<T>) {
    return is_counted<T> && hides_mutable_member<T>();
  } else {
    return MutableElement<T>;
  }
}

template <class T>
consteval void refuse_type() {
  constexpr bool borrowed = std::is_pointer_v<T> || is_a<T, std::basic_string_view> ||
                            is_a<T, std::reference_wrapper> || is_span<T>;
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
                "vector, array, map, set, optional, variant, pair, tuple, troth::future or troth::buffer, "
                "or specialise troth::value_traits for it");
}

}  // namespace troth::detail
