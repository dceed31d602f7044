// Hashes values without their padding, which may differ between equal values. A replay compares these hashes.
// Nothing here changes a byte, so to mistake data for padding could only weaken that check.
#pragma once

#include <cstring>
#include <functional>
#include <string_view>

#include "troth/detail/traits.hpp"

namespace troth::detail {

class Digest {
 public:
  // Of the padding, it takes only what cannot be told from data.
  template <class T>
  static std::uint64_t of(const void* elements, std::size_t bytes) {
    Digest digest;
    for (const T& element : std::span(static_cast<const T*>(elements), bytes / sizeof(T)))
      digest.add(element);
    digest.flush();
    return digest.hash_;
  }

 private:
  void mix(std::string_view bytes) {
    hash_ = hash_ * 0x9e3779b97f4a7c15 + std::hash<std::string_view>()(bytes);
  }
  void flush() { mix({gathered_.data(), std::exchange(size_, 0)}); }
  void add_bytes(const void* from, std::size_t size) {
    if (size > gathered_.size() - size_) flush();
    if (size > gathered_.size()) return mix({static_cast<const char*>(from), size});
    std::memcpy(gathered_.data() + size_, from, size);
    size_ += size;
  }

  // Clang's __builtin_dump_struct calls this as it would printf, for each member of a class and of its bases,
  // even a private one. The last argument is the member, or its address if the format says so.
  struct MemberPrinter {
    Digest& digest;
    bool& has_ended;

    template <class... Arguments>
    void operator()(std::string_view format, Arguments... arguments) const {
      has_ended = format == "}\n";
      if constexpr (sizeof...(Arguments) != 0)
        take(format, std::get<sizeof...(Arguments) - 1>(std::tie(arguments...)));
    }
    template <class Last>
    void take([[maybe_unused]] std::string_view format, [[maybe_unused]] const Last& last) const {
      if constexpr (!std::is_pointer_v<Last>) {
        digest.add(last);
      } else if constexpr (requires { sizeof(std::remove_pointer_t<Last>); }) {
        using Member = std::remove_cv_t<std::remove_pointer_t<Last>>;
        if (format.ends_with("*%p\n")) digest.add(*const_cast<const Member*>(last));  // NOLINT(*-const-cast)
      }
    }
  };

  // Returns false unless it has added them all. Only Clang, which compiles every coroutine, can list them,
  // and Clang 16 stops early in a class that has hundreds.
  template <class T>
  bool add_members([[maybe_unused]] const T& value) {
    bool has_ended = false;
#if defined(__clang__) && __clang_major__ >= 16
    const MemberPrinter printer{*this, has_ended};
    if constexpr (requires { __builtin_dump_struct(__builtin_addressof(value), printer); })
      __builtin_dump_struct(__builtin_addressof(value), printer);
#endif
    return has_ended;
  }

  template <class T>
  static consteval bool can_be_unpacked() {
    if constexpr (Struct<T>) return obstacle_in<T>() == Obstacle::none;
    return Tuple<T> && !AsBytes<T>;
  }

  template <class T>
  void add(const T& value) {
    if constexpr (std::is_same_v<T, long double>) {
      add_bytes(&value, long_double_bytes);
    } else if constexpr (std::is_same_v<T, std::complex<long double>>) {
      add(std::array{value.real(), value.imag()});
    } else if constexpr (Scalar<T> || !std::is_trivially_destructible_v<T>) {
      add_bytes(std::addressof(value), sizeof value);
    } else if constexpr (std::is_array_v<T> || is_array<T>) {
      for (const auto& element : value) add(element);
    } else if constexpr (is_a<T, std::optional>) {
      add(value.has_value());
      if (value) add(*value);
    } else if constexpr (is_a<T, std::variant>) {
      add(value.index());  // which is anything in an element that was never written
      if (value.index() < std::variant_size_v<T>) std::visit([&](const auto& held) { add(held); }, value);
    } else if constexpr (can_be_unpacked<T>()) {
      with_members(value, [&](auto /*types*/, const auto&... member) { (add(member), ...); });
    } else if (!add_members(value)) {
      add_bytes(std::addressof(value), sizeof value);
    }
  }

  std::array<char, 256> gathered_{};
  std::size_t size_ = 0;
  std::uint64_t hash_ = 0;
};

}  // namespace troth::detail
