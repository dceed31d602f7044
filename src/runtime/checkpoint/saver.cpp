#include "runtime/checkpoint/saver.hpp"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "launch/copies.hpp"
#include "runtime/checkpoint/compaction.hpp"
#include "runtime/checkpoint/in_parallel.hpp"
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

// Each scanner begins files of its own, so it must have a few milliseconds of work.
constexpr std::size_t cells_each_scanner = std::size_t{64} << 10;
constexpr std::uint64_t bytes_each_writer = std::uint64_t{8} << 20;
// A thread's stack and buffers are outside the budget.
constexpr std::size_t budget_each_thread = std::size_t{32} << 20;
// A smaller file goes with its part, which saves the keeper a connection and a round trip.
constexpr std::uint64_t least_announced_bytes = std::uint64_t{256} << 10;
// One core in this many is taken even from busy workers, or a large machine would outrun its checkpoints.
constexpr std::uint32_t busy_cores_share = 4;
constexpr std::uint32_t seated_cores_share = 8;
// Bytes that die within this time of being saved would often be missed by a longer interval.
constexpr std::chrono::seconds youth{8};

// See Disk::follow_heap().
bool has_given_way(Disk& disk, const DataFile& file) {
  try {
    std::byte last{};
    return disk.read(file.name, file.bytes - 1, {&last, 1}) == 0;
  } catch (const std::exception&) {
    return true;
  }
}

}  // namespace

std::size_t Saver::threads_for(std::size_t pieces) const {
  const std::uint32_t cores = domain_.cores();
  pieces = std::min(pieces, domain_.budget.limit() / budget_each_thread);
  // Such a job needs its idle cores in bursts, which cannot wait.
  if (domain_.bindings.has_seats() && !domain_.scheduler.is_paused())
    pieces = std::min<std::size_t>(pieces, cores / seated_cores_share);
  const std::uint32_t busy = domain_.scheduler.workers() - domain_.scheduler.idle_workers();
  const std::uint32_t free = std::max(cores - std::min(cores, busy), cores / busy_cores_share);
  return std::max<std::size_t>(1, std::min<std::size_t>(free, pieces));
}

void Saver::on_threads(std::size_t threads, const std::function<void(std::size_t)>& work) {
  if (threads == 1) return work(0);
  const Clock& clock = domain_.clock;
  std::vector<Duration> times(threads);
  const Instant began = clock.now();
  in_parallel(host_, threads, [&](std::size_t thread) {
    const Instant own_began = clock.now();
    work(thread);
    times[thread] = clock.now() - own_began;
  });
  overlap_ += std::accumulate(times.begin(), times.end(), began - clock.now());
}

void Saver::scan_shared_values() {
  std::vector<Cell*> sharing;
  for (Scanner& scanner : scanners_)
    std::ranges::copy(std::exchange(scanner.found().sharing, {}), std::back_inserter(sharing));
  std::ranges::sort(sharing, {}, [](Cell* cell) { return std::pair(cell->value, cell); });
  std::vector<std::span<Cell*>> groups;
  for (std::span<Cell*> rest = sharing; !rest.empty(); rest = rest.subspan(groups.back().size()))
    groups.emplace_back(rest.begin(), std::ranges::upper_bound(rest, rest.front()->value, {}, &Cell::value));
  // By slot and not by where the parcel lies, so that the file is the same in every run of a seed.
  std::ranges::sort(groups, {}, [](std::span<Cell*> group) { return group.front(); });
  const std::size_t threads = std::min(scanners_.size(), 1 + groups.size() / cells_each_scanner);
  on_threads(threads, [&](std::size_t own) {
    for (std::size_t at = groups.size() * own / threads; at < groups.size() * (own + 1) / threads; ++at)
      scanners_[own].save_shared_value(groups[at]);
  });
}

void Saver::list_new_files() {
  for (Scanner& scanner : scanners_) {
    for (NewFile& file : scanner.found().new_files) {
      DataFile& listed = archive_.files[file.id];
      listed = {file.out.file(), std::vector<std::uint8_t>((file.records + 7) / 8, UINT8_MAX), {}};
      live_bytes_[file.id] = file.bytes;
      new_files_.push_back(&file);
    }
  }
  for (const auto& [number, file] : scan_.adopted) {
    archive_.files[file.id] = file.data;
    live_bytes_[file.id] = file.live_bytes;
  }
}

void Saver::save_spill(ThreadContext& context, Spill& spill) {
  if (!archive_.files.contains(spill.saved_file)) {
    if (!Spills(context).is_on_disk(spill)) return domain_.cut.spoiled.store(true);
    const auto [id, name] = scan_.next_file();
    spill.saved_file = id;
    archive_.files[id] = {{name, spill.seed, spill.bytes, spill.records}, {}, spill.name};
    new_spills_.push_back(&spill);
  }
  live_bytes_[spill.saved_file] = spill.bytes;
}

void Saver::forget_dropped_files(ThreadContext& context) const {
  BlockStore(context).forget_saved_unless([this](std::uint32_t id) { return archive_.files.contains(id); });
}

void Saver::clear_marks() {
  for (auto& [id, file] : archive_.files) std::ranges::fill(file.live, 0);
}

// Its partners' parts are taken to be like its own.
void Saver::make_room(std::size_t threads) {
  const Disk& disk = *domain_.attempt.disk;
  if (archive_.files.empty() || disk.is_in_memory()) return;
  const std::size_t copies =
      domain_.alone() ? 1 : 1 + launch::partners_wanted(domain_.attempt.topology.domains());
  const std::uint64_t free_bytes = disk.room() / copies;
  std::uint64_t old_bytes = 0;
  for (const auto& [id, file] : archive_.files) old_bytes += file.bytes;
  const std::uint64_t most_new_bytes = std::max<std::uint64_t>(old_bytes, domain_.budget.firm());
  if (old_bytes + most_new_bytes <= (free_bytes + old_bytes) / 2) return;

  clear_marks();
  std::vector<Survey> surveys(threads);
  on_threads(threads, [&](std::size_t share) {
    surveys[share] = survey_cells(domain_, archive_, scan_.epoch, share, threads);
  });
  std::uint64_t new_bytes = 0;
  for (const Survey& survey : surveys) new_bytes += survey.new_bytes;
  std::vector<FileUse> files;
  for (const auto& [id, file] : archive_.files) {
    std::uint64_t kept = 0;
    for (Survey& survey : surveys) kept += survey.kept_bytes[id];
    std::uint32_t records = 0;
    for (const std::uint8_t marks : file.live) records += static_cast<std::uint32_t>(std::popcount(marks));
    // The sizes of small records are only estimated.
    const bool is_whole = file.is_spill() || records == file.records;
    files.push_back({id, file.bytes, is_whole ? file.bytes : std::min<std::uint64_t>(kept, file.bytes)});
  }
  for (const std::uint32_t id : choose_rewrites(std::move(files), new_bytes, free_bytes))
    archive_.files.erase(id);
}

bool Saver::scan() {
  if (Disk& disk = *domain_.attempt.disk; disk.is_in_memory())
    std::erase_if(archive_.files, [&](const auto& entry) { return has_given_way(disk, entry.second); });
  const std::size_t threads = threads_for(domain_.cells.resident_bytes() / sizeof(Cell) / cells_each_scanner);
  make_room(threads);
  clear_marks();
  ThreadContext context(domain_);
  forget_dropped_files(context);
  Spills(context).seal();
  const std::size_t firm = domain_.budget.firm();
  for (std::size_t share = 0; share < threads; ++share) scanners_.emplace_back(scan_, share, threads);
  try {
    on_threads(threads, [this](std::size_t share) { scanners_[share].scan_cells(); });
    scan_shared_values();
    scanners_.front().scan_overtaken();
  } catch (...) {
    list_new_files();  // so that what was written is deleted
    throw;
  }
  list_new_files();
  std::size_t newer_bytes = 0;
  bool has_coroutines = false;
  bool savable = true;
  for (Scanner& scanner : scanners_) {
    const Scanner::Found& found = scanner.found();
    for (const auto& [file, bytes] : found.kept_bytes) live_bytes_[file] += bytes;
    for (Spill* const spill : found.spills) save_spill(context, *spill);
    memory_bytes_ += found.memory_bytes;
    newer_bytes += found.newer_bytes;
    has_coroutines = has_coroutines || found.has_coroutines;
    savable = savable && found.savable;
  }
  // No record says what a coroutine holds, which its replay will hold again.
  if (has_coroutines)
    memory_bytes_ = std::max<std::uint64_t>(memory_bytes_, firm - std::min(firm, newer_bytes));
  return savable && !domain_.cut.spoiled.load();
}

std::uint64_t Saver::new_bytes() const {
  std::uint64_t bytes = 0;
  for (const NewFile* const file : new_files_) bytes += file->bytes;
  for (const auto& [number, file] : scan_.adopted) bytes += file.data.bytes;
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
  const Instant now = domain_.clock.now();
  std::erase_if(archive_.young, [&](const auto& entry) {
    return now - entry.second.written > youth || !live_bytes_.contains(entry.first);
  });
  for (const NewFile* const file : new_files_) archive_.young[file->id].written = now;
  for (const auto& [number, file] : scan_.adopted) archive_.young[file.id].written = now;
  for (auto& [file, young] : archive_.young) young.live_bytes = live_bytes_.at(file);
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
  const bool crowded = count > tolerated_small_files + 4 * total / full_file_bytes;
  if (total < 2 * live + 4 * full_file_bytes && !crowded) return;
  std::erase_if(archive_.files, [&](const auto& entry) {
    const std::uint64_t alive = live_bytes_[entry.first];
    return !entry.second.is_spill() &&
           (alive < entry.second.bytes / 3 || (crowded && alive < small_file_bytes));
  });
}

SavedPart Saver::write(Manifest manifest, const std::atomic<bool>& cancelled) {
  Disk& disk = *domain_.attempt.disk;
  ThreadContext context(domain_);
  // Another machine's copy is on its way too.
  disk.require_memory_for(new_bytes() * (domain_.alone() ? 1 : 2));
  const auto take = [&](const std::string& own_name, const DataFile& file) {
    disk.link(own_name, file.name);
    host_.saved_file(scan_.epoch, file.name, file.bytes);
  };
  // These have lain on the disk, and each copy would get any damage that they have had there.
  for (const Spill* const spill : new_spills_) {
    const std::string name = Spills(context).file_name(spill->number);
    check_records(disk, {name, spill->seed, spill->bytes, spill->records});
    take(name, archive_.files.at(spill->saved_file));
  }
  for (const auto& [number, file] : scan_.adopted) {
    BlockStore(context).check(*file.source);
    take(Stubs(context).file_name(number), file.data);
  }
  std::atomic<std::size_t> next{0};
  const std::size_t pieces = std::min<std::size_t>(new_files_.size(), new_bytes() / bytes_each_writer);
  on_threads(threads_for(pieces), [&](std::size_t /*thread*/) {
    ThreadContext own(domain_);
    for (std::size_t index = next++; index < new_files_.size() && !cancelled.load(); index = next++) {
      NewFile& file = *new_files_[index];
      file.write(own);
      const RecordFile& written = file.out.file();
      static_cast<RecordFile&>(archive_.files.at(file.id)) = written;
      BlockStore(own).note_saved(file.id, written, std::exchange(file.places, {}), false);
      if (written.bytes >= least_announced_bytes) host_.saved_file(scan_.epoch, written.name, written.bytes);
    }
  });
  if (cancelled.load()) return {};
  manifest.finished_tasks = archive_.inherited_tasks + domain_.total(&WorkerState::finished_before_cut);
  std::erase_if(archive_.files, [&](const auto& entry) { return !live_bytes_.contains(entry.first); });
  std::vector<std::string> names;
  for (const auto& [id, file] : archive_.files) {
    manifest.files.push_back(file);
    names.push_back(file.name);
  }
  names.push_back(manifest.write(disk, fmt::format("{:08x}-{}", domain_.space, scan_.epoch)));
  note_young_files();
  retire_sparse_files();
  forget_dropped_files(context);
  return {names, memory_bytes_};
}

}  // namespace troth::runtime
