// Tells the bytes of a value from its padding, which may differ between equal values. A replay compares the
// first and not the second.
#pragma once

#include <bit>
#include <functional>
#include <string_view>

#include "troth/detail/parcel.hpp"
#include "troth/detail/traits.hpp"

namespace troth::detail {

inline constexpr std::size_t largest_masked_bytes = 1024;

// 0 for each byte of padding, which a constant expression cannot read, and 0xff for the others.
template <class T>
constexpr auto mask_of() {
  using Mask = std::array<unsigned char, sizeof(T)>;
  const Mask bytes = std::bit_cast<Mask>(std::bit_cast<T>(Mask{}));
  Mask mask{};
  for (std::size_t i = 0; i < mask.size(); ++i) mask[i] = __builtin_constant_p(bytes[i] + 1) ? 0xff : 0;
  return mask;
}

// The compiler cannot tell for a class with no constexpr constructor, or with a union or a bit-field.
template <class T>
concept Masked =
    sizeof(T) <= largest_masked_bytes && requires { typename std::integral_constant<int, mask_of<T>()[0]>; };

// `copy` holds the bytes of some number of T.
template <Masked T>
void clear_padding(std::span<std::byte> copy) {
  static constexpr auto mask = mask_of<T>();
  if constexpr (mask != [] {
                  auto all = mask;
                  all.fill(0xff);
                  return all;
                }()) {
    for (; !copy.empty(); copy = copy.subspan(sizeof(T))) {
      for (std::size_t i = 0; i < sizeof(T); ++i) copy[i] &= std::byte{mask[i]};
    }
  }
}

// Hashes the elements of a buffer, and of their padding only what cannot be told apart.
class Digest {
 public:
  template <class T>
  static std::uint64_t of(const Slice& elements) {
    Digest digest;
    for (const T& element : std::span(reinterpret_cast<const T*>(elements.data), elements.size / sizeof(T)))
      digest.add(element);
    digest.flush();
    return digest.hash_;
  }

 private:
  void flush() {
    hash_ = hash_ * 0x9e3779b97f4a7c15 +
            std::hash<std::string_view>()({gathered_.data(), std::exchange(size_, 0)});
  }
  void add_bytes(const void* from, std::size_t size) {
    for (std::string_view rest(static_cast<const char*>(from), size); !rest.empty();) {
      if (size_ == gathered_.size()) flush();
      const std::size_t count = rest.copy(&gathered_[size_], gathered_.size() - size_);
      size_ += count;
      rest.remove_prefix(count);
    }
  }

  template <class T>
  static consteval bool has_members() {
    if constexpr (Struct<T>) return obstacle_in<T>() == Obstacle::none;
    return Tuple<T> && !AsBytes<T>;
  }

  template <class T>
  void add(const T& value) {
    if constexpr (std::is_same_v<T, long double>) {
      add_bytes(&value, long_double_bytes);
    } else if constexpr (std::is_same_v<T, std::complex<long double>>) {
      add(std::array{value.real(), value.imag()});
    } else if constexpr (std::is_array_v<T> || is_array<T>) {
      for (const auto& element : value) add(element);
    } else if constexpr (is_a<T, std::optional>) {
      add(value.has_value());
      if (value) add(*value);
    } else if constexpr (is_a<T, std::variant>) {
      add(value.index());
      std::visit([&](const auto& held) { add(held); }, value);
    } else if constexpr (has_members<T>()) {
      with_members(value, [&](auto /*types*/, const auto&... member) { (add(member), ...); });
    } else if constexpr (Masked<T>) {
      auto copy = std::bit_cast<std::array<std::byte, sizeof(T)>>(value);
      clear_padding<T>(copy);
      add_bytes(copy.data(), copy.size());
    } else {
      add_bytes(std::addressof(value), sizeof value);
    }
  }

  std::array<char, 1024> gathered_{};
  std::size_t size_ = 0;
  std::uint64_t hash_ = 0;
};

}  // namespace troth::detail
