// A domain's cells, in one array so that a checkpoint or a diagnosis can scan them.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "runtime/core/cell.hpp"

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
  void take(std::vector<Cell*>& into) {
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
    if (reused == nullptr) {
      for (std::size_t i = batch; i-- > 0;) into.push_back(&cells_[first + i]);
    }
    for (; reused != nullptr; reused = reused->next) into.push_back(reused);
  }

  // Takes back up to a batch from the end of `from`, which is not empty.
  void give(std::vector<Cell*>& from) {
    Cell* head = nullptr;
    for (std::size_t i = 0; i < batch && !from.empty(); ++i) {
      from.back()->next = head;
      head = from.back();
      from.pop_back();
    }
    const std::lock_guard hold(lock_);
    head->agent_waiter.cell = batches_;
    batches_ = head;
  }

 private:
  std::span<Cell> cells_;
  std::atomic<std::size_t> touched_{0};
  alignas(64) SpinLock lock_;
  Cell* batches_ = nullptr;  // chained through the idle waiter of each batch's first cell
};

}  // namespace troth::runtime
