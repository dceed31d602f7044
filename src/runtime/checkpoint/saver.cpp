#include "runtime/checkpoint/saver.hpp"

#include <fmt/format.h>

#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint64_t file_bytes = std::uint64_t{32} << 20;
constexpr std::size_t typical_head_bytes = 160;
// What a restored value or task takes beyond its record.
constexpr std::size_t typical_overhead_bytes = 192;
// Copies of records lie outside the heap, so beyond this share of the budget they are written during the
// scan.
constexpr std::size_t copies_share = 32;
constexpr std::size_t values_at_once = 32;
// Bytes that die within this time of being saved would often be missed by a longer interval.
constexpr std::chrono::seconds youth{8};

// About the size of the record that holds the parcel's image.
std::size_t record_bytes(const Parcel& parcel) {
  return typical_head_bytes + (parcel.handle_count + parcel.buffer_count) * 2 * sizeof(Address) +
         (parcel.body_bytes <= inline_body_bytes ? parcel.body_bytes : 0);
}

}  // namespace

Saver::~Saver() {
  for (const NewFile& file : new_files_) {
    for (const Record& record : file.unwritten) {
      if (record.block != nullptr) context_.release(*record.block);
    }
  }
  for (Spill* const spill : new_spills_) Spills(context_).release(*spill);
}

// A keeper knows a file by its name and size, so the time tells it from another job's.
std::string Saver::next_file_name() {
  const Domain& domain = context_.domain();
  return fmt::format("{:08x}-{}-{}-{:08x}.data", domain.space, epoch_, ++archive_.last_file,
                     static_cast<std::uint32_t>(domain.clock.now().time_since_epoch().count()));
}

// Returns true if a record that has been written or added will do.
bool Saver::keep(SavedAt saved, std::size_t bytes) {
  const auto file = archive_.files.find(saved.file);
  if (file == archive_.files.end()) return false;
  if (file->second.mark(saved.record)) {
    live_bytes_[saved.file] += bytes;
    memory_bytes_ += bytes + typical_overhead_bytes;
  }
  return true;
}

SavedAt Saver::add(NewFile*& open, Bytes record, Block* block) {
  if (open == nullptr || archive_.files.at(open->id).bytes >= file_bytes) {
    const RecordFile empty = RecordFile::named(next_file_name(), context_.domain().clock.now());
    archive_.files[archive_.last_file] = {empty, {}, {}};
    open = &new_files_.emplace_back(
        NewFile{archive_.last_file, {*context_.domain().attempt.disk, empty}, {}, {}});
  }
  open->copies.append(record);
  open->unwritten.push_back({record.size(), block});
  unwritten_bytes_ += record.size() + sizeof(Record);
  DataFile& file = archive_.files.at(open->id);
  const SavedAt saved{open->id, file.records++};
  const std::size_t bytes = block != nullptr ? block->size : record.size();
  file.bytes += bytes;
  keep(saved, bytes);
  return saved;
}

void Saver::save_block(NewFile*& open, Block& block) {
  if (!keep(block.saved, block.size)) block.saved = add(open, {}, ThreadContext::retain(block));
}

void Saver::save_spill(Spill& spill) {
  if (!archive_.files.contains(spill.saved_file)) {
    if (!Spills(context_).is_on_disk(spill)) return context_.domain().cut.spoiled.store(true);
    const RecordFile file{next_file_name(), spill.seed, spill.bytes, spill.records};
    spill.saved_file = archive_.last_file;
    archive_.files[spill.saved_file] = {file, {}, spill.name};
    new_spills_.push_back(&Spills(context_).retain(spill));
  }
  live_bytes_[spill.saved_file] = spill.bytes;
}

// The cells have one parcel. A record that they all are in will do, even if others in it have died.
void Saver::save_value(std::span<Cell* const> cells) {
  Parcel& value = *cells.front()->value;
  visit_named_blocks(value, [&](Block& block) { save_block(open_values_, block); });
  memory_bytes_ += (cells.size() - 1) * sizeof(Cell);
  const SavedAt old = cells.front()->saved;
  const auto is_in_old = [&](const Cell* cell) {
    return cell->saved.file == old.file && cell->saved.record == old.record;
  };
  if (std::ranges::all_of(cells, is_in_old) &&
      keep(old, record_bytes(value) + (cells.size() - 1) * sizeof(Address)))
    return;
  write_value_record(context_, scratch_, cells);
  const SavedAt saved = add(open_values_, scratch_.bytes(), nullptr);
  for (Cell* const cell : cells) {
    cell->saved = saved;
    cell->has_extras = true;
  }
}

// Each loop's cache misses overlap.
void Saver::scan_values() {
  for (const Cell* const cell : found_values_) prefetch<2>(cell->value);
  for (const Cell* const cell : found_values_)
    visit_named_blocks(*cell->value, [](Block& block) { prefetch(&block); });
  for (Cell* const cell : found_values_) {
    // Every cell of the cut keeps its reference until the scan has ended.
    const bool is_alone = cell->value->references.load(std::memory_order_relaxed) == 1;
    is_alone ? save_value({&cell, 1}) : sharing_.push_back(cell);
  }
  found_values_.clear();
}

void Saver::scan_shared_values() {
  std::ranges::sort(sharing_, {}, [](Cell* cell) { return std::pair(cell->value, cell); });
  std::vector<std::span<Cell*>> groups;
  for (std::span<Cell*> rest = sharing_; !rest.empty(); rest = rest.subspan(groups.back().size()))
    groups.emplace_back(rest.begin(), std::ranges::upper_bound(rest, rest.front()->value, {}, &Cell::value));
  // By slot and not by where the parcel lies, so that the file is the same in every run of a seed.
  std::ranges::sort(groups, {}, [](std::span<Cell*> group) { return group.front(); });
  for (const std::span<Cell*> group : groups) {
    save_value(group);
    limit_copies();
  }
  sharing_ = {};
}

void Saver::limit_copies() {
  if (unwritten_bytes_ <= context_.domain().budget.limit() / copies_share) return;
  for (NewFile& file : new_files_) write_records(file);
  unwritten_bytes_ = 0;
}

bool Saver::scan_task(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  const Epoch stamp = cell.task_epoch.load(std::memory_order_acquire);
  if (stamp == 0 || stamp > epoch_) return true;
  Task& task = *cell.producer;
  has_coroutines_ = has_coroutines_ || task.coroutine != nullptr;
  // A history's blocks outlive the records of its task.
  visit_named_blocks(
      task, [&](Block& block) { save_block(task.coroutine != nullptr ? open_values_ : open_tasks_, block); });
  for (Spill* const spill : spills_of(task)) save_spill(*spill);
  bool savable = true;
  if (!keep(task.saved, task.coroutine != nullptr ? typical_head_bytes + task.coroutine->history.events.size()
                                                  : record_bytes(*task.arguments))) {
    savable = write_task_record(context_, scratch_, task);
    task.saved = add(open_tasks_, scratch_.bytes(), nullptr);
  }
  cell.task_epoch.store(epoch_ + 1, std::memory_order_release);
  return savable;
}

void Saver::scan_overtaken() {
  Cut& cut = context_.domain().cut;
  const std::lock_guard hold(cut.lock);
  for (Block* const block : cut.overtaken_blocks.items()) save_block(open_tasks_, *block);
  for (Spill* const spill : cut.overtaken_spills.items()) save_spill(*spill);
  for (ByteReader in(cut.overtaken.items()); !in.rest().empty();) {
    const Bytes record = in.take(in.get<std::uint64_t>());
    has_coroutines_ = has_coroutines_ || ByteReader(record).get<RecordKind>() == RecordKind::coroutine;
    add(open_tasks_, record, nullptr);
  }
}

bool Saver::scan() {
  for (auto& [id, file] : archive_.files) std::ranges::fill(file.live, 0);
  Spills(context_).seal();
  Domain& domain = context_.domain();
  const std::size_t firm = domain.budget.firm();
  std::size_t newer_bytes = 0;
  bool savable = true;
  domain.cells.each([&](Cell& cell) {
    // Neither stamp can newly fall within the cut, and a value that is in it cannot be freed.
    const Epoch set_in = cell.value_epoch.load(std::memory_order_acquire);
    if (set_in != 0 && set_in <= epoch_) found_values_.push_back(&cell);
    if (set_in > epoch_) newer_bytes += sizeof cell + cell.value_bytes.load(std::memory_order_relaxed);
    if (found_values_.size() == values_at_once) scan_values();
    const Epoch stamp = cell.task_epoch.load(std::memory_order_acquire);
    if (stamp != 0 && stamp <= epoch_) savable = scan_task(cell) && savable;
    limit_copies();
  });
  scan_values();
  scan_shared_values();
  scan_overtaken();
  // No record says what a coroutine holds, which its replay will hold again.
  if (has_coroutines_)
    memory_bytes_ = std::max<std::uint64_t>(memory_bytes_, firm - std::min(firm, newer_bytes));
  return savable && !domain.cut.spoiled.load();
}

std::uint64_t Saver::new_bytes() const {
  std::uint64_t bytes = 0;
  for (const NewFile& file : new_files_) bytes += live_bytes_.at(file.id);
  return bytes;
}

double Saver::fleeting_share() const {
  std::uint64_t dead = 0;
  for (const auto& [file, young] : archive_.young) {
    const auto live = live_bytes_.find(file);
    dead += young.live_bytes - (live != live_bytes_.end() ? std::min(young.live_bytes, live->second) : 0);
  }
  const std::uint64_t fresh = 1 + new_bytes();
  return static_cast<double>(std::min(dead, fresh)) / static_cast<double>(fresh);
}

void Saver::note_young_files() {
  const Instant now = context_.domain().clock.now();
  std::erase_if(archive_.young, [&](const auto& entry) {
    return now - entry.second.written > youth || !live_bytes_.contains(entry.first);
  });
  for (const NewFile& file : new_files_) archive_.young[file.id].written = now;
  for (auto& [file, young] : archive_.young) young.live_bytes = live_bytes_.at(file);
}

void Saver::write_records(NewFile& file) {
  ByteReader copies(file.copies.bytes());
  for (Record& record : file.unwritten) {
    if (record.block == nullptr) {
      file.out.add(copies.take(record.bytes));
      continue;
    }
    write_block_record(file.out, context_.name_of(*record.block), {record.block->data(), record.block->size});
    context_.release(*std::exchange(record.block, nullptr));
  }
  file.out.flush();
  file.copies = {};
  file.unwritten = {};
}

// Once most of the bytes on disk are dead, the next checkpoint writes the survivors of the emptiest files
// anew.
void Saver::retire_sparse_files() {
  std::uint64_t total = 0;
  std::uint64_t live = 0;
  std::size_t count = 0;
  for (const auto& [id, file] : archive_.files) {
    if (file.is_spill()) continue;
    ++count;
    total += file.bytes;
    live += live_bytes_[id];
  }
  const bool crowded = count > 256 + 4 * total / file_bytes;
  if (total < 2 * live + 4 * file_bytes && !crowded) return;
  std::erase_if(archive_.files, [&](const auto& entry) {
    const std::uint64_t alive = live_bytes_[entry.first];
    return !entry.second.is_spill() &&
           (alive < entry.second.bytes / 3 || (crowded && alive < file_bytes / 16));
  });
}

SavedPart Saver::write(Manifest manifest, const std::atomic<bool>& cancelled) {
  const Domain& domain = context_.domain();
  Disk& disk = *domain.attempt.disk;
  for (NewFile& file : new_files_) {
    if (cancelled.load()) return {};
    write_records(file);
    archive_.files.at(file.id).bytes = file.out.file().bytes;
  }
  for (const Spill* const spill : new_spills_)
    disk.link(Spills(context_).file_name(spill->number), archive_.files.at(spill->saved_file).name);
  manifest.finished_tasks = archive_.inherited_tasks + domain.total(&WorkerState::finished_before_cut);
  std::erase_if(archive_.files, [&](const auto& entry) { return !live_bytes_.contains(entry.first); });
  std::vector<std::string> names;
  for (const auto& [id, file] : archive_.files) {
    manifest.files.push_back(file);
    names.push_back(file.name);
  }
  names.push_back(manifest.write(disk, fmt::format("{:08x}-{}", domain.space, epoch_)));
  note_young_files();
  retire_sparse_files();
  return {names, memory_bytes_};
}

}  // namespace troth::runtime
