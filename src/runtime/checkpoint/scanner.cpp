#include "runtime/checkpoint/scanner.hpp"

#include <fmt/format.h>

#include "runtime/store/block_store.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

// A file is copied as soon as it is written, and by one connection, so a checkpoint's first are smaller.
constexpr std::uint64_t first_file_bytes = full_file_bytes / 4;
constexpr std::size_t typical_head_bytes = 160;
// What a restored value or task takes beyond its record.
constexpr std::size_t typical_overhead_bytes = 192;
// Copies of records lie outside the heap, so beyond this share of the budget they are written during the
// scan.
constexpr std::size_t copies_share = 32;
// They lie in pieces of about this size, since one that grew would be copied and cleared again and again.
constexpr std::size_t copies_piece_bytes = std::size_t{60} << 10;
constexpr std::size_t values_at_once = 32;

}  // namespace

std::size_t record_bytes(const Parcel& parcel) {
  return typical_head_bytes + (parcel.handle_count + parcel.buffer_count) * 2 * sizeof(Address) +
         (parcel.body_bytes <= inline_body_bytes ? parcel.body_bytes : 0);
}

std::size_t record_bytes(const Task& task) {
  return task.coroutine != nullptr ? typical_head_bytes + task.coroutine->history.events.size()
                                   : record_bytes(*task.arguments);
}

void NewFile::write(ThreadContext& context) {
  auto piece = copies.begin();
  Bytes rest;
  for (Record& record : unwritten) {
    if (record.block == nullptr) {
      if (rest.empty()) rest = piece++->bytes();
      out.add(rest.first(record.bytes));
      rest = rest.subspan(record.bytes);
      continue;
    }
    if (record.block->size >= least_evicted_bytes) places.push_back(block_place(out.place()));
    BlockStore(context).copy(*record.block, out);
    context.release(*std::exchange(record.block, nullptr));
  }
  out.flush();
  copies.clear();
  unwritten = std::vector<Record>();
}

// A keeper knows a file by its name and size, so the time tells it from another job's.
std::pair<std::uint32_t, std::string> Scan::next_file() {
  std::unique_lock hold(lock_);
  const std::uint32_t id = ++archive.last_file;
  hold.unlock();
  return {id, fmt::format("{:08x}-{}-{}-{:08x}.data", domain.space, epoch, id,
                          static_cast<std::uint32_t>(domain.clock.now().time_since_epoch().count()))};
}

Scan::~Scan() {
  ThreadContext context(domain);
  for (const auto& [number, file] : adopted) Stubs(context).stop_using(*file.source);
}

std::optional<SavedAt> Scan::adopt(Block& block) {
  if (block.stub.load(relaxed) == nullptr) return std::nullopt;
  const std::lock_guard hold(domain.store.lock);
  Block* const stub = block.stub.load(relaxed);
  if (stub == nullptr) return std::nullopt;
  const Stored& stored = Stored::of(*stub);
  StoreFile& source = *stored.file;
  auto found = adopted.find(source.number);
  if (found == adopted.end()) {
    const bool would_crowd = source.live_bytes < small_file_bytes &&
                             archive.files.size() + adopted.size() >= tolerated_small_files / 2;
    if (source.saved_id != 0 || source.is_inherited || source.live_bytes < source.bytes / 4 * 3 ||
        would_crowd)
      return std::nullopt;
    auto [id, name] = next_file();
    DataFile data{{std::move(name), source.seed, source.bytes, source.records},
                  std::vector<std::uint8_t>((source.records + 7) / 8),
                  {}};
    found = adopted.emplace(source.number, AdoptedFile{&source, id, std::move(data)}).first;
    ++source.users;
  }
  AdoptedFile& file = found->second;
  if (file.data.mark(stored.place.index)) file.live_bytes += block.size;
  return SavedAt{file.id, stored.place.index};
}

Scanner::~Scanner() {
  for (const NewFile& file : found_.new_files) {
    for (const NewFile::Record& record : file.unwritten) {
      if (record.block != nullptr) context_.release(*record.block);
    }
  }
  for (Spill* const spill : found_.spills) Spills(context_).release(*spill);
}

// Returns true if a record that has been written or added will do.
bool Scanner::keep(SavedAt saved, std::size_t bytes) {
  if (saved.file > scan_.last_old_file) return true;
  const auto file = scan_.archive.files.find(saved.file);
  if (file == scan_.archive.files.end()) return false;
  if (file->second.mark(saved.record)) {
    found_.kept_bytes[saved.file] += bytes;
    found_.memory_bytes += bytes + typical_overhead_bytes;
  }
  return true;
}

SavedAt Scanner::next_place(NewFile*& open) {
  if (open == nullptr || open->bytes >= std::clamp(new_bytes_ / 8, first_file_bytes, full_file_bytes)) {
    auto [id, name] = scan_.next_file();
    const RecordFile empty = RecordFile::named(std::move(name), scan_.domain.clock.now());
    open = &found_.new_files.emplace_back(NewFile{id, {*scan_.domain.attempt.disk, empty}});
  }
  return {open->id, open->records};
}

void Scanner::add(NewFile& file, NewFile::Record record) {
  file.unwritten.push_back(record);
  ++file.records;
  unwritten_bytes_ += record.bytes + sizeof record;
  const std::size_t bytes = record.block != nullptr ? record.block->size : record.bytes;
  file.bytes += bytes;
  new_bytes_ += bytes;
  found_.memory_bytes += bytes + typical_overhead_bytes;
}

SavedAt Scanner::add_copy(NewFile*& open, Bytes record) {
  const SavedAt place = next_place(open);
  std::vector<ByteWriter>& copies = open->copies;
  if (copies.empty() || copies.back().size() + record.size() > copies_piece_bytes) {
    copies.emplace_back().extend(copies_piece_bytes);
    copies.back().clear();
  }
  copies.back().append(record);
  add(*open, {record.size(), nullptr});
  return place;
}

void Scanner::save_block(NewFile*& open, Block& block) {
  // Relaxed: the place is only compared, and the scanners are joined before anything is read from it.
  const std::atomic_ref place(block.saved);
  SavedAt seen = place.load(relaxed);
  if (keep(seen, block.size)) return;
  const std::optional<SavedAt> adopted = scan_.adopt(block);
  if (!place.compare_exchange_strong(seen, adopted ? *adopted : next_place(open), relaxed)) return;
  if (!adopted) return add(*open, {0, ThreadContext::retain(block)});
  found_.memory_bytes += block.size + typical_overhead_bytes;
}

void Scanner::save_lasting_block(Block& block) {
  save_block(block.size >= least_evicted_bytes ? open_blocks_ : open_values_, block);
}

// The cells have one parcel. A record that they all are in will do, even if others in it have died.
void Scanner::save_value(std::span<Cell* const> cells) {
  Parcel& value = *cells.front()->value;
  const ParcelLock hold(value);
  visit_named_blocks(value, [&](Block& block) { save_lasting_block(block); });
  found_.memory_bytes += (cells.size() - 1) * sizeof(Cell);
  const SavedAt old = cells.front()->saved;
  const auto is_in_old = [&](const Cell* cell) {
    return cell->saved.file == old.file && cell->saved.record == old.record;
  };
  if (std::ranges::all_of(cells, is_in_old) &&
      keep(old, record_bytes(value) + (cells.size() - 1) * sizeof(Address)))
    return;
  write_value_record(context_, scratch_, cells);
  const SavedAt saved = add_copy(open_values_, scratch_.bytes());
  for (Cell* const cell : cells) {
    cell->saved = saved;
    cell->has_extras = true;
  }
}

void Scanner::save_shared_value(std::span<Cell* const> cells) {
  save_value(cells);
  limit_copies();
}

// Each loop's cache misses overlap.
void Scanner::scan_values() {
  for (const Cell* const cell : found_values_) prefetch<2>(cell->value);
  for (const Cell* const cell : found_values_) {
    if (cell->value->total_bytes <= copied_slice_bytes) continue;
    prefetch(racy_load(cell->value->backing));
    for (const Slice& slice : cell->value->buffers()) prefetch(racy_load(slice.owner));
  }
  for (Cell* const cell : found_values_) {
    // Every cell of the cut keeps its reference until the scan has ended.
    const bool is_alone = cell->value->references.load(relaxed) == 1;
    is_alone ? save_value({&cell, 1}) : found_.sharing.push_back(cell);
  }
  found_values_.clear();
}

void Scanner::limit_copies() {
  if (unwritten_bytes_ * shares_ * copies_share <= scan_.domain.budget.limit()) return;
  for (NewFile& file : found_.new_files) file.write(context_);
  unwritten_bytes_ = 0;
}

void Scanner::scan_task(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  if (!is_in_cut(cell.task_epoch.load(std::memory_order_acquire), scan_.epoch)) return;
  Task& task = *cell.producer;
  std::optional<ParcelLock> hold_arguments;
  if (task.coroutine == nullptr) hold_arguments.emplace(*task.arguments);
  found_.has_coroutines = found_.has_coroutines || task.coroutine != nullptr;
  // A history's blocks outlive the records of its task.
  visit_named_blocks(task, [&](Block& block) {
    task.coroutine != nullptr ? save_lasting_block(block) : save_block(open_tasks_, block);
  });
  for (Spill* const spill : spills_of(task)) found_.spills.push_back(&Spills(context_).retain(*spill));
  if (!keep(task.saved, record_bytes(task))) {
    found_.savable = write_task_record(context_, scratch_, task) && found_.savable;
    task.saved = add_copy(open_tasks_, scratch_.bytes());
  }
  cell.task_epoch.store(scan_.epoch + 1, std::memory_order_release);
}

void Scanner::scan_cells() {
  const Epoch epoch = scan_.epoch;
  const auto visit = [&](Cell& cell) {
    // Neither stamp can newly fall within the cut, and a value that is in it cannot be freed.
    const Epoch set_in = cell.value_epoch.load(std::memory_order_acquire);
    if (is_in_cut(set_in, epoch)) found_values_.push_back(&cell);
    if (set_in > epoch) found_.newer_bytes += sizeof cell + cell.value_bytes.load(relaxed);
    if (found_values_.size() == values_at_once) scan_values();
    if (is_in_cut(cell.task_epoch.load(std::memory_order_acquire), epoch)) scan_task(cell);
    limit_copies();
  };
  scan_.domain.cells.each(visit, share_, shares_);
  scan_values();
}

void Scanner::scan_overtaken() {
  Cut& cut = scan_.domain.cut;
  const std::lock_guard hold(cut.lock);
  for (Block* const block : cut.overtaken_blocks.items()) save_block(open_tasks_, *block);
  for (Spill* const spill : cut.overtaken_spills.items())
    found_.spills.push_back(&Spills(context_).retain(*spill));
  for (ByteReader in(cut.overtaken.items()); !in.rest().empty();) {
    const Bytes record = in.take(in.get<std::uint64_t>());
    if (ByteReader(record).get<RecordKind>() == RecordKind::coroutine) found_.has_coroutines = true;
    add_copy(open_tasks_, record);
  }
}

}  // namespace troth::runtime
