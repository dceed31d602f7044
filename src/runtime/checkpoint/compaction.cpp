#include "runtime/checkpoint/compaction.hpp"

#include <algorithm>
#include <unordered_set>

#include "runtime/checkpoint/scanner.hpp"
#include "runtime/store/saved_image.hpp"

namespace troth::runtime {
namespace {

// A new block of this size is counted once, however many refer to it.
constexpr std::size_t least_remembered_bytes = std::size_t{16} << 10;

std::uint64_t excess_of(std::uint64_t bytes, std::uint64_t limit) { return bytes - std::min(bytes, limit); }

}  // namespace

Survey survey_cells(Domain& domain, Archive& archive, Epoch epoch, std::size_t share, std::size_t shares) {
  Survey survey;
  std::unordered_set<const Block*> new_blocks;
  const auto count = [&](SavedAt saved, std::size_t bytes, const Block* block = nullptr) {
    if (const auto file = archive.files.find(saved.file); file != archive.files.end()) {
      if (file->second.mark(saved.record)) survey.kept_bytes[saved.file] += bytes;
    } else if (block == nullptr || bytes < least_remembered_bytes || new_blocks.insert(block).second) {
      survey.new_bytes += bytes;
    }
  };
  const auto count_block = [&](Block& block) {
    count(std::atomic_ref(block.saved).load(relaxed), block.size, &block);
  };
  const auto visit = [&](Cell& cell) {
    if (is_in_cut(cell.value_epoch.load(std::memory_order_acquire), epoch)) {
      const ParcelLock hold(*cell.value);
      visit_named_blocks(*cell.value, count_block);
      count(cell.saved, record_bytes(*cell.value));
    }
    if (!is_in_cut(cell.task_epoch.load(std::memory_order_acquire), epoch)) return;
    const std::lock_guard hold(cell.lock);
    if (!is_in_cut(cell.task_epoch.load(std::memory_order_acquire), epoch)) return;
    Task& task = *cell.producer;
    std::optional<ParcelLock> hold_arguments;
    if (task.coroutine == nullptr) hold_arguments.emplace(*task.arguments);
    visit_named_blocks(task, count_block);
    count(task.saved, record_bytes(task));
  };
  domain.cells.each(visit, share, shares);
  return survey;
}

std::vector<std::uint32_t> choose_rewrites(std::vector<FileUse> files, std::uint64_t new_bytes,
                                           std::uint64_t free_bytes) {
  std::uint64_t room = free_bytes;
  for (const FileUse& file : files) room += file.bytes;
  std::erase_if(files, [](const FileUse& file) { return file.live_bytes == 0; });  // those go in any case
  std::uint64_t live = new_bytes;
  std::uint64_t dead = 0;
  for (const FileUse& file : files) {
    live += file.live_bytes;
    dead += file.bytes - file.live_bytes;
  }
  std::uint64_t tolerated = excess_of(room / 2, live);
  std::uint64_t affordable = excess_of(free_bytes, new_bytes);
  if (live > room / 2) {
    // Only checkpoints that share files will fit. One that failed for a rewrite would need it again each
    // time.
    tolerated = std::min(live - room / 2, excess_of(room, live) / 3);
    affordable /= 2;
  }
  std::ranges::stable_sort(files, {}, [](const FileUse& file) {
    return static_cast<double>(file.live_bytes) / static_cast<double>(file.bytes);
  });
  std::vector<std::uint32_t> chosen;
  for (const FileUse& file : files) {
    if (dead <= tolerated || file.live_bytes == file.bytes) break;
    if (file.live_bytes > affordable) continue;
    affordable -= file.live_bytes;
    dead -= file.bytes - file.live_bytes;
    chosen.push_back(file.id);
  }
  return chosen;
}

}  // namespace troth::runtime
