// A queue of posts that one thread fills and any thread empties. What does not fit spills into a list, so
// posting never waits, and the budget sees a backlog as heap in use.
#pragma once

#include "rma/flag_lock.hpp"
#include "rma/post.hpp"
#include "rma/stack.hpp"
#include "troth/detail/prefetch.hpp"

namespace troth::rma {

class Ring {
 public:
  Ring() {}  // NOLINT(*-equals-default, *-member-init): touches none of `bytes_`

  // Calls `write` with room for a Post of `size` bytes. Requires: size is a multiple of 8.
  template <class Write>
  void push(Allocator& allocator, std::size_t size, Write write) {
    const std::uint64_t end = end_.load(std::memory_order_relaxed);
    // A record that begins near the end runs on into the slack, so that it is in one piece.
    Spilled* node = nullptr;
    if (size > longest_record || !has_room(end + size)) [[unlikely]] {
      void* const memory = allocator.allocate(sizeof(Spilled) + size);
      if (memory == nullptr) return lost_.store(true);
      node = new (memory) Spilled;
    }
    write(node != nullptr ? reinterpret_cast<std::byte*>(node + 1) : &bytes_[end % capacity]);
    if (node != nullptr) return spilled_.push(*node);
    end_.store(end + size, std::memory_order_release);
    // Another core may have read the next lines last.
    detail::prefetch_to_write<3>(&bytes_[(end + size) % capacity + 64]);
  }

  // Calls `take` with each Post, unless another thread is doing so and will take these too.
  template <class Take>
  void drain(Allocator& allocator, Take take) {
    if (empty() || !draining_.try_lock_or_flag()) return;
    do {
      std::uint64_t begin = begin_.load(std::memory_order_relaxed);
      for (const std::uint64_t end = end_.load(std::memory_order_acquire); begin != end;) {
        Post& post = *reinterpret_cast<Post*>(&bytes_[begin % capacity]);
        begin += post.record_bytes;
        take(post);
      }
      begin_.store(begin, std::memory_order_release);
      for (Spilled* node = spilled_.take_all(); node != nullptr;) {
        Post& post = *reinterpret_cast<Post*>(node + 1);
        take(post);
        const std::size_t size = sizeof(Spilled) + post.record_bytes;
        allocator.deallocate(std::exchange(node, node->next), size);
      }
    } while (!draining_.try_unlock());
  }

  [[nodiscard]] bool empty() const { return begin_.load() == end_.load() && spilled_.empty(); }
  // For the filler: whether it has little room left.
  [[nodiscard]] bool is_filling() { return !has_room(end_.load(std::memory_order_relaxed) + capacity / 4); }
  // Whether a post was dropped for want of memory. It says so once.
  bool take_loss() { return lost_.load(std::memory_order_relaxed) && lost_.exchange(false); }

 private:
  static constexpr std::size_t capacity = 64 << 10;
  static constexpr std::size_t longest_record = 2 << 10;

  struct Spilled {
    Spilled* next = nullptr;
  };

  bool has_room(std::uint64_t end) {
    if (end - seen_begin_ > capacity) seen_begin_ = begin_.load(std::memory_order_acquire);
    return end - seen_begin_ <= capacity;
  }

  alignas(64) std::atomic<std::uint64_t> end_{0};
  std::uint64_t seen_begin_ = 0;  // the filler's
  Stack<Spilled> spilled_;
  std::atomic<bool> lost_{false};
  alignas(64) std::atomic<std::uint64_t> begin_{0};
  FlagLock draining_;
  alignas(64) std::array<std::byte, capacity + longest_record> bytes_;
};

}  // namespace troth::rma
