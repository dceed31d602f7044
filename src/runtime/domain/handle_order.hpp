// A guess at the handles that a coroutine will use next, for one that goes through those of its arguments in
// order. It is only for prefetching, and holds no references.
#pragma once

#include <algorithm>
#include <new>

#include "runtime/domain/cell.hpp"

namespace troth::runtime {

class HandleOrder {
 public:
  // Fewer are still in the cache when they are used.
  static constexpr std::size_t least_handles = 8;

  template <class Allocator>
  static HandleOrder& create(Allocator& allocator, std::span<const Handle> handles) {
    auto& order = *new (allocator.allocate(bytes_for(handles.size()))) HandleOrder;
    order.size_ = handles.size();
    prefetch_for_start(handles.first(std::min(handles.size(), most_at_start)));
    const Cell** end = reinterpret_cast<const Cell**>(&order + 1);
    const auto list = [&](Role role) {
      const Cell** const first = end;
      for (const Handle& handle : handles) {
        if (handle.role == role && handle.cell != nullptr) *end++ = handle.cell;
      }
      *end++ = nullptr;
      return Cursor{*first, first + 1};
    };
    order.to_set_ = list(Role::promise);
    order.to_await_ = list(Role::future);
    return order;
  }
  template <class Allocator>
  void destroy(Allocator& allocator) {
    allocator.deallocate(this, bytes_for(size_));
  }

  void note_set(const Cell& cell) { to_set_.pass(cell); }
  void note_await(const Cell& cell) { to_await_.pass(cell); }
  [[nodiscard]] const Cell* next_to_set() const { return to_set_.next; }
  void prefetch_next() const {
    to_set_.prefetch_next();
    to_await_.prefetch_next();
  }

 private:
  static constexpr std::size_t most_at_start = 256;

  // The start decodes every handle, and copies each promise's origin to the history.
  static void prefetch_for_start(std::span<const Handle> handles) {
    for (const Handle& handle : handles) prefetch_to_write<2>(handle.cell);
    for (const Handle& handle : handles) {
      if (handle.role == Role::promise && handle.cell != nullptr) prefetch(handle.cell->origin);
    }
  }

  struct Cursor {
    void pass(const Cell& used) {
      if (next == &used) next = *rest++;
    }
    void prefetch_next() const {
      if (next == nullptr) return;
      prefetch_to_write<2>(next);
      prefetch(rest);
    }

    const Cell* next = nullptr;
    const Cell* const* rest = nullptr;  // ends in null
  };

  static std::size_t bytes_for(std::size_t handles) {
    return sizeof(HandleOrder) + (handles + 2) * sizeof(void*);
  }

  std::size_t size_ = 0;
  Cursor to_set_;
  Cursor to_await_;
};

}  // namespace troth::runtime
