#include "runtime/domain/thread_context.hpp"

#include "base/plant.hpp"
#include "base/text.hpp"

namespace troth::runtime {
namespace {

// A loop of new promises would otherwise wait for each cell in turn.
constexpr std::size_t cells_ahead = 6;

std::size_t parcel_bytes(std::size_t handles, std::size_t buffers, std::size_t body_bytes) {
  return sizeof(Parcel) + handles * sizeof(Handle) + buffers * sizeof(Slice) +
         Rest::bytes_for(buffers, body_bytes) + (body_bytes <= inline_body_bytes ? body_bytes : 0);
}

// The holder of the only reference needs no atomic update: nobody else can be taking another.
bool drop(std::atomic<std::uint32_t>& references) {
  return references.load(std::memory_order_acquire) == 1 ||
         references.fetch_sub(1, std::memory_order_acq_rel) == 1;
}

}  // namespace

ThreadContext::~ThreadContext() {
  while (!free_cells_.empty()) domain_.cells.give(free_cells_);
}

void ThreadContext::run_out(std::size_t needed_bytes) {
  domain_.budget.fail(needed_bytes);
  if (planted<"shortage-caught">) throw std::bad_alloc();
  // An exception could be caught and turned into a value, and the caller may hold a lock. So it stays here
  // until the process ends.
  for (;;) domain_.clock.sleep(std::chrono::hours(1));
}

void* ThreadContext::allocate_holding(std::size_t bytes, std::initializer_list<SpinLock*> locks) {
  if (void* const memory = try_allocate(bytes)) return memory;
  domain_.budget.fail(domain_.budget.used() + bytes);
  for (SpinLock* const lock : locks) lock->unlock();
  run_out(domain_.budget.used() + bytes);
}

Block* ThreadContext::new_block(std::size_t bytes) {
  auto* block = new (allocate(sizeof(Block) + bytes)) Block;
  block->size = bytes;
  return block;
}

Block* ThreadContext::new_block(std::size_t bytes, const BlockName& name) {
  Block* const block = new_block(bytes);
  block->serial.store(name.serial, std::memory_order_relaxed);
  block->space = static_cast<Space>(name.space);
  return block;
}

BlockName ThreadContext::new_name() {
  constexpr std::uint64_t batch = 1024;
  if (next_serial_ == end_of_serials_) {
    next_serial_ = domain_.block_serials.fetch_add(batch, std::memory_order_relaxed);
    end_of_serials_ = next_serial_ + batch;
  }
  return {next_serial_++, domain_.space};
}

BlockName ThreadContext::name_of(Block& block) {
  std::uint64_t serial = block.serial.load(std::memory_order_relaxed);
  if (serial == 0) {
    const std::uint64_t fresh = new_name().serial;
    if (block.serial.compare_exchange_strong(serial, fresh, std::memory_order_relaxed)) serial = fresh;
  }
  return {serial, block.space != 0 ? block.space : domain_.space};
}

Parcel* ThreadContext::new_bare_parcel(const detail::ParcelShape& shape) {
  auto* parcel = new (allocate(parcel_bytes(shape.handles, shape.buffers, shape.body_bytes))) Parcel;
  parcel->handle_count = static_cast<std::uint32_t>(shape.handles);
  parcel->buffer_count = static_cast<std::uint32_t>(shape.buffers);
  parcel->body_bytes = static_cast<std::uint32_t>(shape.body_bytes);
  parcel->total_bytes = total_bytes_of(shape);
  parcel->body = reinterpret_cast<std::byte*>(parcel->buffers().data() + shape.buffers);
  if (Rest::bytes_for(shape.buffers, shape.body_bytes) != 0)
    parcel->body = reinterpret_cast<std::byte*>(std::next(new (parcel->body) Rest));
  return parcel;
}

Parcel* ThreadContext::new_parcel(const detail::ParcelShape& shape) {
  Parcel* parcel = new_bare_parcel(shape);
  if (shape.body_bytes > inline_body_bytes) {
    parcel->backing = new_block(shape.body_bytes);
    parcel->body = parcel->backing->data();
  }
  return parcel;
}

void ThreadContext::copy_body(const Parcel& from, Parcel& to) {
  to.maker = from.maker;
  to.maker_kind = from.maker_kind;
  to.path_nanoseconds = from.path_nanoseconds;
  if (from.body_bytes <= inline_body_bytes) {
    std::copy_n(from.body, from.body_bytes, to.body);
  } else {
    to.backing = retain(*from.backing);
    to.body = from.body;
  }
}

Parcel* ThreadContext::new_failure(std::string_view message) {
  Parcel* parcel = new_parcel({.body_bytes = message.size()});
  parcel->failed = true;
  message.copy(reinterpret_cast<char*>(parcel->body), message.size());
  return parcel;
}

void ThreadContext::refill_cells() {
  domain_.cells.take(free_cells_);
  if (free_cells_.empty()) run_out(domain_.budget.used() + sizeof(Cell));
}

Cell& ThreadContext::take_cell() {
  reserve_cell();
  Cell& cell = *free_cells_.back();
  free_cells_.pop_back();
  if (free_cells_.size() >= cells_ahead) prefetch_to_write<2>(free_cells_[free_cells_.size() - cells_ahead]);
  ++cell.generation;
  return cell;
}

Cell& ThreadContext::new_cell(DomainIndex home, std::uint32_t references) {
  Cell& cell = take_cell();
  if (home != domain_.index) {
    cell.locator = domain_.windows.lease(*this, home);
    if (!cell.locator) home = domain_.index;
  }
  cell.address = {domain_.attempt.space_of(home), domain_.space, domain_.cells.slot_of(cell),
                  cell.generation};
  cell.away = home != domain_.index;
  cell.references.store(references, std::memory_order_relaxed);
  return cell;
}

Cell& ThreadContext::new_cell(const Address& address, bool away) {
  Cell& cell = take_cell();
  cell.address = address;
  cell.away = away;
  cell.references.store(1, std::memory_order_relaxed);
  return cell;
}

void ThreadContext::set_origin(Cell& cell, std::uint64_t name, std::uint32_t maker, Site site,
                               std::string_view label) {
  label = clip(label, Origin::longest_label);
  const std::size_t bytes = offsetof(Origin, label) + label.size();
  auto* const origin = static_cast<Origin*>(allocate(bytes));
  origin->holder = nullptr;
  origin->holder_name = 0;
  origin->name = name;
  origin->maker = maker;
  origin->site = site;
  origin->label_size = static_cast<std::uint32_t>(label.copy(origin->label.data(), label.size()));
  // The replays of a promise's maker and of the coroutine that was given it may both be here.
  std::unique_lock hold(cell.lock);
  if (cell.origin != nullptr) {
    hold.unlock();
    return deallocate(origin, bytes);
  }
  cell.origin = origin;
  cell.has_extras = true;
}

void ThreadContext::free_origin(Cell& cell) {
  if (Origin* const origin = std::exchange(cell.origin, nullptr))
    deallocate(origin, offsetof(Origin, label) + origin->label_size);
}

void ThreadContext::release(Cell& cell) {
  // A count of exactly 1 has no linked_bit, so not even an arriving handle can add to it.
  const std::uint32_t before = cell.references.load(std::memory_order_acquire) == 1
                                   ? 1
                                   : cell.references.fetch_sub(1, std::memory_order_acq_rel);
  if (before == 1) {
    recycle(cell);
  } else if (before == (linked_bit | 1)) {
    const WithoutTraps without_traps;
    drop_linked(cell);
  }
}

// The home never heard of the promise, as after a tail call.
void ThreadContext::return_locator(Cell& cell) {
  const Locator unused = std::exchange(cell.locator, {});
  if (unused) domain_.windows.take_back(*this, unused.domain, std::as_bytes(std::span(&unused, 1)));
}

void ThreadContext::release(Block& block) {
  if (!block.is_exclusive()) {
    if (block.references.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
    if (block.listed.load(std::memory_order_relaxed) != nullptr) SharedBuffers(*this).unlist(block);
    if (block.stub.load(std::memory_order_relaxed) != nullptr) return Stubs(*this).destroy(block);
  }
  deallocate(&block, sizeof(Block) + block.size);
}

void ThreadContext::release(Parcel& parcel) {
  if (!drop(parcel.references)) return;
  if (parcel.failed) [[unlikely]] {
    const WithoutTraps without_traps;
    domain_.errors.note_freed(parcel);
  }
  if ((parcel.handle_count | parcel.buffer_count) != 0 || parcel.backing != nullptr)
    return free_with_tables(parcel);
  deallocate(&parcel, parcel_bytes(0, 0, parcel.body_bytes));
}

[[gnu::flatten]] void ThreadContext::free_with_tables(Parcel& parcel) {
  if (freeing_ && parcel.handle_count != 0) {
    dying_.push_back(&parcel);
    return;
  }
  const bool nested = std::exchange(freeing_, true);
  for (Parcel* dead = &parcel;;) {
    for (const Handle& handle : dead->handles()) {
      detail::prefetch_cell_ahead(dead->handles(), &handle - dead->handles().data());
      if (handle.cell != nullptr) release(*handle.cell);
    }
    for (const Slice& slice : dead->buffers()) {
      if (slice.owner != nullptr) release(*slice.owner);
    }
    if (dead->backing != nullptr) release(*dead->backing);
    deallocate(dead, parcel_bytes(dead->handle_count, dead->buffer_count, dead->body_bytes));
    if (nested || dying_.empty()) break;
    dead = dying_.back();
    dying_.pop_back();
  }
  freeing_ = nested;
}

bool ThreadContext::retain_for_checkpoint(Cell& cell) {
  constexpr Epoch after_all_cuts = std::numeric_limits<Epoch>::max();
  const Epoch set_in = cell.value_epoch.load(std::memory_order_relaxed);
  Cut& cut = domain_.cut;
  if (set_in == 0) return false;
  if (set_in > cut.keep_through.load(std::memory_order_acquire)) {
    // A cut may be armed and pass this thread at any point, and fences it then. So either its scan does not
    // see the stamp, or this sees the cut.
    cell.value_epoch.store(after_all_cuts, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (set_in > cut.keep_through.load(std::memory_order_acquire)) return false;
  }
  const std::lock_guard hold(cut.lock);
  if (set_in > cut.keep_through.load(std::memory_order_relaxed)) {
    cell.value_epoch.store(after_all_cuts, std::memory_order_relaxed);
    return false;
  }
  cut.kept_bytes.fetch_add(sizeof cell + cell.value_bytes.load(std::memory_order_relaxed),
                           std::memory_order_relaxed);
  cell.next = std::exchange(cut.retained, &cell);
  return true;
}

void ThreadContext::recycle(Cell& cell) {
  if (!planted<"free-before-save"> && retain_for_checkpoint(cell)) return;
  if (cell.away) {
    return_locator(cell);
  } else if (cell.value_bytes.load(std::memory_order_relaxed) >= least_evicted_bytes) {
    stop_resting(domain_, cell);
  }
  if (cell.has_extras) {
    free_origin(cell);
    cell.saved = {};
    cell.has_extras = false;
  }
  Parcel* const value = std::exchange(cell.value, nullptr);
  cell.producer = nullptr;
  cell.state.store(0, std::memory_order_relaxed);
  cell.references.store(0, std::memory_order_relaxed);
  cell.value_epoch.store(0, std::memory_order_relaxed);
  cell.value_bytes.store(0, std::memory_order_relaxed);
  cell.wanted.store(false, std::memory_order_relaxed);
  // A slot whose generation would wrap is retired.
  if (cell.generation != UINT32_MAX) {
    if (free_cells_.size() >= 32 * CellTable::batch) domain_.cells.give(free_cells_);
    free_cells_.push_back(&cell);
  }
  if (value != nullptr) release(*value);
}

void ThreadContext::count_turnover(std::size_t bytes) {
  const std::size_t step = domain_.budget.limit() / 64 + 1;
  turnover_bytes_ += bytes;
  if (turnover_bytes_ < step) return;
  domain_.store.turnover.fetch_add(static_cast<std::uint32_t>(turnover_bytes_ / step), relaxed);
  turnover_bytes_ %= step;
}

Parcel* ThreadContext::pin(Cell& cell) const {
  if (!cell.is_set()) return nullptr;
  if (!cell.away)
    return !is_evictable(*cell.value) || try_pin(domain_.store, *cell.value) ? cell.value : nullptr;
  const std::lock_guard hold(cell.lock);
  return cell.value != nullptr ? retain(*cell.value) : nullptr;
}

}  // namespace troth::runtime
