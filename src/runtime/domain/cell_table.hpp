// A domain's cells, in one array so that a checkpoint or a diagnosis can scan them.
//
// A page whose cells are all free can go back to the system. It is then *blank*, and its cells start again
// from the highest generation that any of them had, so that no address is issued twice.
#pragma once

#include <mutex>
#include <span>
#include <vector>

#include "memory/range.hpp"
#include "runtime/domain/cell.hpp"

namespace troth::runtime {

class CellTable {
 public:
  static constexpr std::size_t batch = 32;

  static_assert(batch * sizeof(Cell) == memory::page_bytes);

  struct Page {
    std::atomic<bool> blank;
    std::uint32_t generation;
    Page* next_blank;
  };

  // Both are zeroed, and there is a page for each batch of cells.
  CellTable(std::span<Cell> cells, std::span<Page> pages) : cells_(cells), pages_(pages) {}

  [[nodiscard]] std::size_t resident_bytes() const {
    const std::size_t blank = blank_cells_.load(std::memory_order_acquire);
    return touched().size_bytes() - blank * sizeof(Cell);
  }
  // Roughly: those that threads keep at hand count too.
  [[nodiscard]] std::size_t cells_in_use();
  // Visits every cell that may be in use. Reading a blank page would bring it back.
  template <class Visit>
  void each(const Visit& visit, std::size_t share = 0, std::size_t shares = 1) const {
    constexpr std::size_t run = 256;  // of pages, which go to each share in turn
    const std::span<Cell> all = touched();
    for (std::size_t page = share * run; page < all.size() / batch;
         page += (page + 1) % run != 0 ? 1 : 1 + (shares - 1) * run) {
      if (pages_[page].blank.load(std::memory_order_relaxed)) continue;
      for (Cell& cell : all.subspan(page * batch, batch)) visit(cell);
    }
  }
  // Does nothing unless enough cells have been freed since it last looked.
  void return_free_pages();

  // Every cell that has ever been handed out.
  [[nodiscard]] std::span<Cell> touched() const {
    return cells_.first(touched_.load(std::memory_order_acquire));
  }
  // Null unless it is one of those.
  [[nodiscard]] Cell* at(std::uint64_t slot) const {
    return slot < touched().size() ? &cells_[slot] : nullptr;
  }
  [[nodiscard]] std::uint32_t slot_of(const Cell& cell) const {
    return static_cast<std::uint32_t>(&cell - cells_.data());
  }

  // Appends a batch of free cells, or none if the table is full.
  void take(std::vector<Cell*>& into);
  // Takes back up to a batch from the end of `from`, which is not empty.
  void give(std::vector<Cell*>& from);

 private:
  // These two require lock_.
  void push_batch(Cell& head);
  Cell& pop_batch();
  void return_pages(std::size_t first, std::size_t end);

  std::span<Cell> cells_;
  std::span<Page> pages_;
  std::atomic<std::size_t> touched_{0};
  std::atomic<std::size_t> blank_cells_{0};
  alignas(64) SpinLock lock_;
  Cell* batches_ = nullptr;  // chained through the first cell of each
  std::size_t batch_count_ = 0;
  std::size_t scattered_batches_ = 0;  // of those, how many the last search for free pages left
  Page* blank_pages_ = nullptr;
};

}  // namespace troth::runtime
