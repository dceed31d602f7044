// The hook that makes any class a value. See "Your own types" in docs/programs/api.md.
#pragma once

#include <concepts>

namespace troth {

// Specialise it, before the type is first spawned with, in one of two ways:
//
//   template <> struct troth::value_traits<Grid> {
//     static auto save(const Grid& grid) { return std::tuple(grid.width(), grid.cells()); }
//     static Grid load(int width, std::span<const double> cells);
//   };
//   template <> struct troth::value_traits<Vec3> : troth::as_bytes {};
template <class T>
struct value_traits {
  using unspecialised = T*;
};

// Says that a trivially copyable type holds no address, so that its bytes mean the same on every node.
struct as_bytes {};

namespace detail {

template <class T>
concept AsBytes = std::derived_from<value_traits<T>, as_bytes>;
template <class T>
concept Saved = requires(const T& value) { value_traits<T>::save(value); };
template <class T>
concept Declared = AsBytes<T> || Saved<T>;
template <class T>
concept DeclaredShareable = requires { requires value_traits<T>::shareable; };

// A hook that is passed over would let the type travel in another way than its author meant.
template <class T>
consteval void check_hook() {
  static_assert(
      Declared<T> || requires { requires std::same_as<typename value_traits<T>::unspecialised, T*>; },
      "troth: value_traits<T> must derive from troth::as_bytes, or have a public static save(const T&)");
  static_assert(!AsBytes<T> || !Saved<T>,
                "troth: value_traits<T> cannot have both troth::as_bytes and a save");
}

}  // namespace detail
}  // namespace troth
