// What AddressSanitizer needs to know about free memory. Without it, all of this compiles to nothing.
#pragma once

#include <cstddef>

#if defined(__SANITIZE_ADDRESS__)
#define TROTH_ADDRESS_SANITIZER 1
#elif defined(__has_feature)
#if __has_feature(address_sanitizer)
#define TROTH_ADDRESS_SANITIZER 1
#endif
#endif

#ifdef TROTH_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

namespace troth::memory {

#ifdef TROTH_ADDRESS_SANITIZER
inline constexpr bool address_sanitizer = true;
inline void poison(const void* start, std::size_t bytes) { __asan_poison_memory_region(start, bytes); }
inline void unpoison(const void* start, std::size_t bytes) { __asan_unpoison_memory_region(start, bytes); }
#else
inline constexpr bool address_sanitizer = false;
inline void poison(const void* /*start*/, std::size_t /*bytes*/) {}
inline void unpoison(const void* /*start*/, std::size_t /*bytes*/) {}
#endif

// A word that the allocator keeps inside a free block, and may use although the block is poisoned.
template <typename T>
class FreeWord {
 public:
  [[nodiscard, gnu::no_sanitize_address]] T get() const { return value_; }
  [[gnu::no_sanitize_address]] void set(T value) { value_ = value; }

 private:
  T value_;
};

}  // namespace troth::memory
