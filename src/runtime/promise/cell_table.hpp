// A domain's cells, in one array so that a checkpoint or a diagnosis can scan them.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "runtime/promise/cell.hpp"

namespace troth::runtime {

class CellTable {
 public:
  static constexpr std::size_t batch = 32;

  explicit CellTable(std::span<Cell> zeroed) : cells_(zeroed) {}

  // Every cell that has ever been handed out.
  [[nodiscard]] std::span<Cell> touched() const {
    return cells_.first(touched_.load(std::memory_order_acquire));
  }
  [[nodiscard]] std::uint32_t slot_of(const Cell& cell) const {
    return static_cast<std::uint32_t>(&cell - cells_.data());
  }

  // Appends a batch of free cells, or none if the table is full.
  [[gnu::noinline]] void take(std::vector<Cell*>& into) {
    Cell* reused = nullptr;
    std::size_t first = 0;
    {
      const std::lock_guard hold(lock_);
      reused = batches_;
      first = touched_.load(std::memory_order_relaxed);
      if (reused != nullptr) {
        batches_ = reused->agent_waiter.cell;
      } else if (first + batch <= cells_.size()) {
        touched_.store(first + batch, std::memory_order_release);
      } else {
        return;
      }
    }
    const auto add = [&](Cell* cell) {
      if (cell == nullptr) return;
      prefetch_to_write<2>(cell);
      into.push_back(cell);
    };
    if (reused == nullptr) {
      for (std::size_t i = batch; i-- > 0;) add(&cells_[first + i]);
      return;
    }
    std::size_t visited = into.size();
    for (add(reused); visited < into.size(); ++visited) {
      const Cell& parent = *into[visited];
      add(parent.next);
      add(second_child(parent));
    }
  }

  // Takes back up to a batch from the end of `from`, which is not empty. They are linked as a binary tree,
  // whose cache misses overlap where those of a list would not.
  [[gnu::noinline]] void give(std::vector<Cell*>& from) {
    const std::span<Cell*> given = std::span(from).last(std::min(batch, from.size()));
    const auto child = [&](std::size_t index) { return index < given.size() ? given[index] : nullptr; };
    for (std::size_t i = 0; i < given.size(); ++i) {
      given[i]->next = child(2 * i + 1);
      given[i]->agent_waiter.likely_value = reinterpret_cast<std::uintptr_t>(child(2 * i + 2));
    }
    Cell* const head = given.front();
    from.resize(from.size() - given.size());
    const std::lock_guard hold(lock_);
    head->agent_waiter.cell = batches_;
    batches_ = head;
  }

 private:
  // A free cell's waiter is idle, and holds the links that `next` has no room for.
  static Cell* second_child(const Cell& cell) {
    return reinterpret_cast<Cell*>(cell.agent_waiter.likely_value);
  }

  std::span<Cell> cells_;
  std::atomic<std::size_t> touched_{0};
  alignas(64) SpinLock lock_;
  Cell* batches_ = nullptr;  // chained through the waiter of each batch's first cell
};

}  // namespace troth::runtime
