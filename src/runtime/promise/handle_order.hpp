// A guess at the handles that a coroutine will use next, for one that goes through those of its arguments in
// order. It is only for prefetching, and holds no references.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

class HandleOrder {
 public:
  // Fewer are still in the cache when they are used.
  static constexpr std::size_t least_handles = 8;

  static HandleOrder& create(ThreadContext& context, std::span<const Handle> handles) {
    auto& order = *new (context.allocate(bytes_for(handles.size()))) HandleOrder;
    order.size_ = handles.size();
    const Cell** end = reinterpret_cast<const Cell**>(&order + 1);
    const auto list = [&](Role role) {
      const Cell** const first = end;
      for (const Handle& handle : handles) {
        if (handle.role == role && handle.cell != nullptr) *end++ = handle.cell;
      }
      *end++ = nullptr;
      return first;
    };
    order.to_set_ = list(Role::promise);
    order.to_await_ = list(Role::future);
    return order;
  }
  void destroy(ThreadContext& context) { context.deallocate(this, bytes_for(size_)); }

  void note_set(const Cell& cell) { advance(to_set_, cell); }
  void note_await(const Cell& cell) { advance(to_await_, cell); }
  // As the coroutine resumes. Its peers may have taken these lines since advance().
  void prefetch_next(const Domain& domain) const {
    if (*to_await_ != nullptr) prefetch_to_write(*to_await_);
    if (const Cell* const cell = *to_set_) {
      prefetch_to_write(cell);
      if (!domain.alone()) domain.windows.prefetch(racy_load(cell->locator.slot));
    }
  }

 private:
  static std::size_t bytes_for(std::size_t handles) {
    return sizeof(HandleOrder) + (handles + 2) * sizeof(void*);
  }
  static void advance(const Cell* const*& next, const Cell& used) {
    if (*next == &used && *++next != nullptr) prefetch_to_write<2>(*next);
  }

  std::size_t size_ = 0;
  const Cell* const* to_set_ = nullptr;  // these two lists follow, and end in null
  const Cell* const* to_await_ = nullptr;
};

}  // namespace troth::runtime
