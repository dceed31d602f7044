// The allocator for a domain's tasks and values. All of its state lies inside the memory that it manages,
// which every node of the domain maps at one address, so any thread of any node may free any block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace troth::memory {

// Address space that takes memory only where it is touched. A shared one survives fork().
class Mapping {
 public:
  Mapping(std::size_t bytes, bool shared);
  ~Mapping();
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

class Heap {
 public:
  // Builds a heap at the start of `zeroed`, which it then manages.
  static Heap& create(std::span<std::byte> zeroed);
  // Bytes that callers and threads' caches hold. One relaxed load.
  [[nodiscard]] std::size_t used_bytes() const;
  // The most memory that the heap has touched.
  [[nodiscard]] std::size_t peak_bytes() const;
};

// One thread's way into a heap.
class HeapCache {
 public:
  explicit HeapCache(Heap& heap);
  ~HeapCache();
  // 64-byte aligned, or null when the heap is full.
  [[nodiscard]] void* allocate(std::size_t bytes);
  // Requires: `bytes` is the size that was asked for.
  void deallocate(void* block, std::size_t bytes);
  // Hands every cached block back to the heap.
  void trim();
};

}  // namespace troth::memory
