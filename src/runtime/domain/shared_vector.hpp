// A growing array in the domain's heap, for lists that several processes use under a lock.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>

namespace troth::runtime {

// It has no destructor: call free(), or let it end with the domain.
template <class T>
class SharedVector {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::span<T> items() const { return {items_, size_}; }
  void truncate(std::size_t size) { size_ = size; }

  // Returns room for `count` more items.
  template <class Allocator>
  T* extend(Allocator& allocator, std::size_t count = 1) {
    if (size_ + count > capacity_) [[unlikely]] {
      const std::size_t capacity = std::max({size_ + count, 2 * capacity_, 256 / sizeof(T)});
      auto* grown = static_cast<T*>(allocator.allocate(capacity * sizeof(T)));
      if (items_ != nullptr) {
        std::memcpy(grown, items_, size_ * sizeof(T));
        allocator.deallocate(items_, capacity_ * sizeof(T));
      }
      items_ = grown;
      capacity_ = capacity;
    }
    size_ += count;
    return items_ + size_ - count;
  }

  template <class Allocator>
  void free(Allocator& allocator) {
    if (items_ != nullptr) allocator.deallocate(items_, capacity_ * sizeof(T));
    *this = {};
  }

 private:
  T* items_ = nullptr;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace troth::runtime
