// Takes plain structs and tuples apart. A structured binding compiles only if it names every member, so what
// gets through here is whole. The probes before it only count the members, and say why a struct is refused.
#pragma once

#include <boost/preprocessor/repetition/enum.hpp>
#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
#include <tuple>
#include <type_traits>
#include <utility>

#include "troth/value_traits.hpp"

namespace troth::detail {

inline constexpr std::size_t most_members = 100;

template <class... Types>
struct TypeList {};

// NOLINTBEGIN(*-explicit-constructor)
// Stands for any member. It never copies, since a struct that holds promises may only claim to be copyable.
template <std::size_t>
struct AnyMember {
  template <class Member>
  operator Member() const&& {
    __builtin_unreachable();
  }
};

template <class T>
concept BareUnion = std::is_union_v<T> && !Declared<std::remove_cv_t<T>>;

// If the conversion were missing or deleted rather than private, the compiler would try the union's first
// member instead.
template <std::size_t>
struct AnyButUnion {
  template <class Member>
    requires(!BareUnion<Member>)
  operator Member() const&& {
    __builtin_unreachable();
  }

 private:
  template <BareUnion Member>
  operator Member() const&& {
    __builtin_unreachable();
  }
};

struct AnyReference {
  template <class Member>
  operator Member&() const&& {
    __builtin_unreachable();
  }
};

template <class T>
struct AnyBaseOf {
  template <class Base>
    requires(std::is_base_of_v<Base, T> && !std::is_same_v<Base, T>)
  operator Base() const&& {
    __builtin_unreachable();
  }
};
// NOLINTEND(*-explicit-constructor)

// What T's braces accept, around one initialiser for each index.
template <class T, class Indices>
struct Probe;
template <class T, std::size_t... Index>
struct Probe<T, std::index_sequence<Index...>> {
  static consteval bool fits() {
    return requires { T{AnyMember<Index>{}...}; };
  }
  static consteval bool fits_without_unions() {
    return requires { T{AnyButUnion<Index>{}...}; };
  }
  static consteval bool fits_after_base() {
    return requires { T{AnyBaseOf<T>{}, AnyMember<Index>{}...}; };
  }
  static consteval bool leaves_a_member() {
    return requires {
      T{AnyMember<Index>{}..., {}};
    } || requires {
      T{AnyMember<Index>{}..., AnyReference{}};
    };
  }
};
template <class T, std::size_t Count>
using ProbeOf = Probe<T, std::make_index_sequence<Count>>;

// Too few initialisers fail as well as too many, if a later member has no default. Each element of a C array
// counts as one.
template <class T, std::size_t Count = 0>
consteval std::size_t initialiser_count() {
  if constexpr (Count > most_members || (ProbeOf<T, Count>::fits() && !ProbeOf<T, Count + 1>::fits())) {
    return Count;
  } else {
    return initialiser_count<T, Count + 1>();
  }
}

// No reference may point at a misaligned member, so those of such a struct are copied.
template <class T, class... Members>
constexpr bool is_packed(TypeList<Members...>) {
  return std::is_trivially_copyable_v<T> && ((alignof(Members) > alignof(T)) || ...);
}

// `Members` are as a const struct has them, so only mutable ones are not const.
template <bool HasBitField, class... Members>
struct Description {
  static constexpr bool has_bit_field = HasBitField;
  static constexpr bool has_mutable = (!std::is_const_v<Members> || ...);
  using Types = TypeList<std::remove_cv_t<Members>...>;
};

template <std::size_t Count>
struct Unpacker {
  template <class T>
  static constexpr bool takes_braces = Count == 0;

  static auto visit(const auto& /*value*/, const auto& visitor) { return visitor(TypeList<>{}); }
  static Description<false> describe(const auto& /*value*/);
};

#define TROTH_BRACES(z, index, unused) \
  {}
#define TROTH_TYPE_OF(z, index, name) decltype(name##index)
#define TROTH_COPY_OF(z, index, name) static_cast<decltype(name##index)>(name##index)
#define TROTH_SIZE_OF(z, index, name) sizeof(name##index)
#define TROTH_UNPACKER(z, count, unused)                                                             \
  template <>                                                                                        \
  struct Unpacker<count> {                                                                           \
    template <class T>                                                                               \
    static constexpr bool takes_braces = requires { T{BOOST_PP_ENUM_##z(count, TROTH_BRACES, ~)}; }; \
                                                                                                     \
    template <class T>                                                                               \
    static auto visit(const T& value, const auto& visitor) {                                         \
      const auto& [BOOST_PP_ENUM_PARAMS_Z(z, count, m)] = value;                                     \
      using Types = TypeList<BOOST_PP_ENUM_##z(count, TROTH_TYPE_OF, m)>;                            \
      if constexpr (is_packed<T>(Types{})) {                                                         \
        return visitor(Types{}, BOOST_PP_ENUM_##z(count, TROTH_COPY_OF, m));                         \
      } else {                                                                                       \
        return visitor(Types{}, BOOST_PP_ENUM_PARAMS_Z(z, count, m));                                \
      }                                                                                              \
    }                                                                                                \
    static auto describe(const auto& value) {                                                        \
      [[maybe_unused]] const auto& [BOOST_PP_ENUM_PARAMS_Z(z, count, m)] = value;                    \
      constexpr bool all_have_sizes =                                                                \
          requires { std::index_sequence<BOOST_PP_ENUM_##z(count, TROTH_SIZE_OF, m)>{}; };           \
      return Description<!all_have_sizes, BOOST_PP_ENUM_##z(count, TROTH_TYPE_OF, m)>{};             \
    }                                                                                                \
  };
BOOST_PP_REPEAT_FROM_TO(1, 101, TROTH_UNPACKER, ~)
#undef TROTH_UNPACKER
#undef TROTH_SIZE_OF
#undef TROTH_COPY_OF
#undef TROTH_TYPE_OF
#undef TROTH_BRACES

// A whole C array takes one pair of braces.
template <class T, std::size_t Count = 0>
consteval std::size_t braces_count() {
  if constexpr (Unpacker<Count + 1>::template takes_braces<T>) {
    return braces_count<T, Count + 1>();
  } else {
    return Count;
  }
}

enum class Obstacle : std::uint8_t { none, base, array, union_member, hidden_member };

template <class T>
consteval Obstacle obstacle_in() {
  constexpr std::size_t count = initialiser_count<T>();
  if constexpr (ProbeOf < T, count == 0 ? 0 : count - 1 > ::fits_after_base()) {
    return Obstacle::base;
  } else if constexpr (count == 0) {
    return std::is_empty_v<T> ? Obstacle::none : Obstacle::hidden_member;
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    return Obstacle::hidden_member;  // a binding would see what its get() gives, and not its members
  } else if constexpr (!ProbeOf<T, count>::fits_without_unions() && count <= most_members) {
    return Obstacle::union_member;
  } else if constexpr (count > most_members ||
                       (std::is_default_constructible_v<T> && !Unpacker<count>::template takes_braces<T>)) {
    return Obstacle::array;
  } else {
    return ProbeOf<T, count>::leaves_a_member() ? Obstacle::hidden_member : Obstacle::none;
  }
}

template <class T>
consteval std::size_t member_count() {
  constexpr Obstacle obstacle = obstacle_in<T>();
  static_assert(obstacle != Obstacle::base,
                "troth: a struct cannot have a base class; make the base a member, or specialise "
                "troth::value_traits for it");
  static_assert(obstacle != Obstacle::array,
                "troth: a struct cannot have a C array, a reference or over 100 members; use std::array, or "
                "specialise troth::value_traits for it");
  static_assert(
      obstacle != Obstacle::union_member,
      "troth: a struct cannot hold a union; use std::variant, or specialise troth::value_traits for it");
  static_assert(obstacle != Obstacle::hidden_member,
                "troth: a member of this struct cannot travel, such as a reference; remove it, or specialise "
                "troth::value_traits for the struct");
  return obstacle == Obstacle::none ? initialiser_count<T>() : 0;
}

template <class T, std::size_t Count = member_count<T>()>
using DescriptionOf = decltype(Unpacker<Count>::describe(std::declval<const T&>()));

// Returns visitor(the members' declared types, the members...). A reference to a bit-field or a packed member
// is one to a temporary copy, so none may outlive the call.
template <class T, class Visitor>
auto with_members(const T& value, const Visitor& visitor) {
  if constexpr (std::is_aggregate_v<T>) {
    return Unpacker<member_count<T>()>::visit(value, visitor);
  } else {
    return [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      return visitor(TypeList<std::tuple_element_t<Index, T>...>{}, std::get<Index>(value)...);
    }(std::make_index_sequence<std::tuple_size_v<T>>{});
  }
}

struct ListTypes {
  template <class... Members>
  TypeList<std::remove_cvref_t<Members>...> operator()(TypeList<Members...>, const auto&...) const {
    static_assert(
        !(std::is_reference_v<Members> || ...),
        "troth: a struct or tuple cannot hold a reference, because it means nothing on another node");
    return {};
  }
};

template <class T>
using MemberTypes = decltype(detail::with_members(std::declval<const T&>(), ListTypes{}));

}  // namespace troth::detail
