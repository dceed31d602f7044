#include "runtime/domain/cell_table.hpp"

#include <algorithm>
#include <utility>

#include "memory/returned_pages.hpp"

namespace troth::runtime {
namespace {

// A search for free pages reads every free cell, so it waits until this many batches more are free.
constexpr std::size_t least_new_batches = 64;

// Links up to a batch from the end of `from` as a binary tree, whose cache misses overlap where those of a
// list would not.
Cell& link_batch(std::vector<Cell*>& from) {
  const std::span<Cell*> given = std::span(from).last(std::min(CellTable::batch, from.size()));
  const auto child = [&](std::size_t index) { return index < given.size() ? given[index] : nullptr; };
  for (std::size_t i = 0; i < given.size(); ++i) {
    given[i]->next = child(2 * i + 1);
    given[i]->link.second_child = child(2 * i + 2);
  }
  Cell& head = *given.front();
  from.resize(from.size() - given.size());
  return head;
}

void add(Cell* cell, std::vector<Cell*>& into) {
  if (cell == nullptr) return;
  prefetch_to_write<2>(cell);
  into.push_back(cell);
}

void unlink_batch(Cell& head, std::vector<Cell*>& into) {
  std::size_t visited = into.size();
  for (add(&head, into); visited < into.size(); ++visited) {
    const Cell& parent = *into[visited];
    add(parent.next, into);
    add(parent.link.second_child, into);
  }
}

}  // namespace

void CellTable::push_batch(Cell& head) {
  head.link.next_batch = std::exchange(batches_, &head);
  ++batch_count_;
}

Cell& CellTable::pop_batch() {
  scattered_batches_ = std::min(scattered_batches_, --batch_count_);
  return *std::exchange(batches_, batches_->link.next_batch);
}

void CellTable::take(std::vector<Cell*>& into) {
  std::unique_lock hold(lock_);
  if (batches_ != nullptr) {
    Cell& head = pop_batch();
    hold.unlock();
    return unlink_batch(head, into);
  }
  std::size_t first = touched_.load(std::memory_order_relaxed);
  std::uint32_t generation = 0;
  if (blank_pages_ != nullptr) {
    Page& page = *std::exchange(blank_pages_, blank_pages_->next_blank);
    page.blank.store(false, std::memory_order_relaxed);
    blank_cells_.fetch_sub(batch, std::memory_order_relaxed);
    first = static_cast<std::size_t>(&page - pages_.data()) * batch;
    generation = page.generation;
  } else if (first + batch <= cells_.size()) {
    touched_.store(first + batch, std::memory_order_release);
  } else {
    return;
  }
  hold.unlock();
  for (std::size_t i = batch; i-- > 0;) {
    if (generation != 0) cells_[first + i].generation = generation;
    add(&cells_[first + i], into);
  }
}

void CellTable::give(std::vector<Cell*>& from) {
  Cell& head = link_batch(from);
  const std::lock_guard hold(lock_);
  push_batch(head);
}

std::size_t CellTable::cells_in_use() {
  const std::lock_guard hold(lock_);
  const std::size_t resident = resident_bytes() / sizeof(Cell);
  return resident - std::min(resident, batch_count_ * batch);
}

void CellTable::return_free_pages() {
  const std::lock_guard hold(lock_);
  if (batch_count_ < scattered_batches_ + std::max(least_new_batches, scattered_batches_ / batch)) return;
  std::vector<bool> is_free(touched().size());
  std::vector<Cell*> cells;
  for (; batches_ != nullptr; cells.clear()) {
    unlink_batch(pop_batch(), cells);
    for (const Cell* const cell : cells) is_free[slot_of(*cell)] = true;
  }
  std::size_t run = 0;  // where the present run of free pages began
  for (std::size_t first = 0; first < is_free.size(); first += batch) {
    const auto bits = is_free.begin() + static_cast<std::ptrdiff_t>(first);
    if (std::find(bits, bits + batch, false) == bits + batch) continue;
    return_pages(std::exchange(run, first + batch), first);
    for (std::size_t slot = first; slot < first + batch; ++slot) {
      if (is_free[slot]) cells.push_back(&cells_[slot]);
    }
    if (cells.size() >= batch) push_batch(link_batch(cells));
  }
  return_pages(run, is_free.size());
  if (!cells.empty()) push_batch(link_batch(cells));
  scattered_batches_ = batch_count_;
}

// Requires: lock_. The bounds are slots.
void CellTable::return_pages(std::size_t first, std::size_t end) {
  if (first == end) return;
  for (std::size_t slot = first; slot < end; slot += batch) {
    Page& page = pages_[slot / batch];
    for (const Cell& cell : cells_.subspan(slot, batch))
      page.generation = std::max(page.generation, cell.generation);
    page.next_blank = std::exchange(blank_pages_, &page);
    page.blank.store(true, std::memory_order_relaxed);
  }
  memory::return_pages(std::as_writable_bytes(cells_.subspan(first, end - first)));
  blank_cells_.fetch_add(end - first, std::memory_order_release);
}

}  // namespace troth::runtime
