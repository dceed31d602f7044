#include "runtime/job/saver.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "runtime/job/cut.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint64_t file_bytes = std::uint64_t{32} << 20;
constexpr std::size_t staging_bytes = std::size_t{512} << 10;
constexpr std::size_t typical_head_bytes = 160;
// Bytes that die within this time of being saved would often be missed by a longer interval.
constexpr std::chrono::seconds youth{8};
constexpr std::array<std::byte, bulk_alignment> padding{};

}  // namespace

Saver::~Saver() {
  for (const NewFile& file : new_files_) {
    for (const Record& record : file.records) {
      if (record.value != nullptr) context_.release(*record.value);
    }
  }
}

// Returns true if an earlier checkpoint's record will do.
bool Saver::keep(SavedAt saved, std::size_t bytes) {
  const auto file = archive_.files.find(saved.file);
  if (file == archive_.files.end()) return false;
  file->second.mark(saved.record);
  live_bytes_[saved.file] += bytes + typical_head_bytes;
  return true;
}

SavedAt Saver::add(NewFile*& open, Bytes head, Parcel* value) {
  if (open == nullptr || archive_.files.at(open->id).bytes >= file_bytes) {
    open = &new_files_.emplace_back(NewFile{++archive_.last_file, {}, {}});
    archive_.files[open->id].name =
        fmt::format("{:08x}-{}-{}.data", context_.domain().space, epoch_, open->id);
  }
  open->heads.append(head);
  open->records.push_back({head.size(), value});
  DataFile& file = archive_.files.at(open->id);
  const std::size_t bytes = head.size() + (value != nullptr ? bulk_bytes(*value) : 0);
  file.bytes += bytes;
  live_bytes_[open->id] += bytes;
  file.mark(file.records);
  return {open->id, file.records++};
}

void Saver::scan_value(Cell& cell) {
  if (keep(cell.saved, cell.value_bytes.load(std::memory_order_relaxed))) return;
  scratch_.clear();
  scratch_.put(RecordKind::value);
  scratch_.put(cell.address);
  write_saved_head(scratch_, *cell.value);
  const bool has_bulk = bulk_bytes(*cell.value) != 0;
  if (has_bulk) scratch_.pad_to(bulk_alignment);
  cell.saved = add(open_values_, scratch_.bytes(), has_bulk ? ThreadContext::retain(*cell.value) : nullptr);
  cell.has_extras = true;
}

bool Saver::scan_task(Cell& cell) {
  const std::lock_guard hold(cell.lock);
  const Epoch stamp = cell.task_epoch.load(std::memory_order_acquire);
  if (stamp == 0 || stamp > epoch_) return true;
  Task& task = *cell.producer;
  bool savable = true;
  if (!keep(task.saved, task.coroutine != nullptr ? task.coroutine->history.events.size()
                                                  : task.arguments->total_bytes)) {
    savable = write_task_record(scratch_, task);
    task.saved = add(open_tasks_, scratch_.bytes(), nullptr);
  }
  cell.task_epoch.store(epoch_ + 1, std::memory_order_release);
  return savable;
}

bool Saver::scan() {
  for (auto& [id, file] : archive_.files) std::ranges::fill(file.live, 0);
  Domain& domain = context_.domain();
  bool savable = true;
  domain.cells.each([&](Cell& cell) {
    // Neither stamp can newly fall within the cut, and a value that is in it cannot be freed.
    const Epoch set_in = cell.value_epoch.load(std::memory_order_acquire);
    if (set_in != 0 && set_in <= epoch_) scan_value(cell);
    const Epoch stamp = cell.task_epoch.load(std::memory_order_acquire);
    if (stamp != 0 && stamp <= epoch_) savable = scan_task(cell) && savable;
  });
  const std::lock_guard hold(domain.cut.lock);
  for (ByteReader in(domain.cut.overtaken.items()); !in.rest().empty();) {
    add(open_tasks_, in.take(in.get<std::uint64_t>()), nullptr);
  }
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

void Saver::disarm() {
  Cut& cut = context_.domain().cut;
  Cell* retained = nullptr;
  {
    const std::lock_guard hold(cut.lock);
    cut.keep_through.store(0, std::memory_order_release);
    retained = std::exchange(cut.retained, nullptr);
  }
  while (retained != nullptr) context_.recycle(*std::exchange(retained, retained->next));
}

void Saver::write_file(Disk& disk, NewFile& file) {
  const std::string& name = archive_.files.at(file.id).name;
  ByteWriter& staged = scratch_;
  const auto flush = [&] {
    disk.append(name, staged.bytes());
    staged.clear();
  };
  XXH3_state_t hash;
  XXH3_INITSTATE(&hash);
  const auto emit = [&](Bytes bytes) {
    while (!bytes.empty()) {
      const Bytes some = bytes.first(std::min(bytes.size(), staging_bytes));
      bytes = bytes.subspan(some.size());
      XXH3_64bits_update(&hash, some.data(), some.size());
      staged.append(some);
      if (staged.size() >= staging_bytes) flush();
    }
  };

  staged.clear();
  staged.append(std::as_bytes(std::span(data_tag)));
  ByteReader heads(file.heads.bytes());
  std::uint32_t index = 0;
  for (Record& record : file.records) {
    staged.put(std::uint64_t{record.head_bytes + (record.value != nullptr ? bulk_bytes(*record.value) : 0)});
    XXH3_64bits_reset_withSeed(&hash, index++);
    emit(heads.take(record.head_bytes));
    if (record.value != nullptr) {
      std::size_t end = 0;
      visit_bulk(*record.value, [&](std::size_t offset, const Slice& slice) {
        emit(Bytes(padding).first(offset - std::exchange(end, offset + slice.size)));
        emit({slice.data, slice.size});
      });
      context_.release(*std::exchange(record.value, nullptr));
    }
    staged.put(std::uint64_t{XXH3_64bits_digest(&hash)});
  }
  flush();
}

// Once most of the bytes on disk are dead, the next checkpoint writes the survivors of the emptiest files
// anew.
void Saver::retire_sparse_files() {
  std::uint64_t total = 0;
  std::uint64_t live = 0;
  for (const auto& [id, file] : archive_.files) {
    total += file.bytes;
    live += live_bytes_[id];
  }
  const bool crowded = archive_.files.size() > 256 + 4 * total / file_bytes;
  if (total < 2 * live + 4 * file_bytes && !crowded) return;
  std::erase_if(archive_.files, [&](const auto& entry) {
    const std::uint64_t alive = live_bytes_[entry.first];
    return alive < entry.second.bytes / 3 || (crowded && alive < file_bytes / 16);
  });
}

std::vector<std::string> Saver::write(Disk& disk, Manifest manifest, const std::atomic<bool>& cancelled) {
  for (NewFile& file : new_files_) {
    if (cancelled.load()) return {};
    write_file(disk, file);
  }
  const Domain& domain = context_.domain();
  manifest.finished_tasks = archive_.inherited_tasks + domain.total(&WorkerState::finished_before_cut);
  std::erase_if(archive_.files, [&](const auto& entry) { return !live_bytes_.contains(entry.first); });
  std::vector<std::string> names;
  for (const auto& [id, file] : archive_.files) {
    manifest.files.push_back(file);
    names.push_back(file.name);
  }
  names.push_back(fmt::format("{:08x}-{}.manifest", domain.space, epoch_));
  disk.append(names.back(), manifest.encode().bytes());
  note_young_files();
  retire_sparse_files();
  return names;
}

}  // namespace troth::runtime
