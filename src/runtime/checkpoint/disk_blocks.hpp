// The blocks of a checkpoint that are read only when they are wanted: those of spills, and large ones. The
// table lies in the domain's heap, so any thread of any node may use it.
//
// A spill's block goes again once replays have dropped it, so a history may be far larger than memory. One
// that had to be read again stays while there is room, since every later await may want it too.
#pragma once

#include "runtime/checkpoint/archive.hpp"
#include "runtime/store/damaged_file.hpp"
#include "runtime/store/spill.hpp"

namespace troth::runtime {

class DiskBlocks {
 public:
  // The table is in runs, so that a thread can sort or release each.
  static constexpr std::size_t runs = 64;
  // Blocks that were named in turn tend to be wanted in turn, so they stay together.
  static std::size_t run_of(const BlockName& name) { return (name.serial >> 6) * 0x9E3779B97F4A7C15 >> 58; }

  // One thread at a time, and then the two that sort. `id` is as SavedAt::file.
  void add(ThreadContext& context, const BlockName& name, std::uint32_t id, const DataFile& file,
           RecordPlace place, std::size_t bytes);
  void sort_spills(ThreadContext& context);
  // `in_memory` returns a block of that name with a reference, or null.
  void sort(std::size_t run, const std::function<Block*(const BlockName&)>& in_memory);

  [[nodiscard]] bool has(const BlockName& name) const {
    return std::ranges::binary_search(entries_.at(run_of(name)).items(), name, {}, &Entry::name);
  }
  // These return a reference, and throw Malformed or DamagedFile.
  Block& find(ThreadContext& context, const BlockName& name);
  // It leaves a block of a data file on the disk, unless it is in memory already.
  Block& find_or_stub(ThreadContext& context, const BlockName& name);
  Spill& spill(ThreadContext& context, const BlockName& name);
  // Drops the blocks of spills that nobody else holds, if that is worth while before `bytes` are allocated.
  void sweep(ThreadContext& context, std::size_t bytes);
  // Drops a spill's block if the caller is its only other holder.
  void uncache(ThreadContext& context, Block& block);
  // From now on, a block that a replay has made again is taken instead of the saved one.
  // Requires: no replay is under way.
  void prefer_made() { prefers_made_ = true; }
  // The last calls, for each run and then once.
  void release(ThreadContext& context, std::size_t run);
  void clear(ThreadContext& context);

 private:
  struct File {
    [[nodiscard]] RecordFile record_file() const { return {name.data(), seed, bytes, records}; }

    std::array<char, 256> name{};
    std::uint64_t seed = 0;
    std::uint64_t bytes = 0;
    std::uint32_t records = 0;
    BlockName spill;
    Spill* adopted = nullptr;
    StoreFile* used = nullptr;
  };
  struct Entry {
    BlockName name;
    Block* block = nullptr;  // or its stub, with a reference
    std::uint64_t offset = 0;
    std::uint32_t bytes = 0;
    std::uint32_t index = 0;
    std::uint32_t file : 30 = 0;
    std::uint32_t was_swept : 1 = 0;
    std::uint32_t is_being_read : 1 = 0;
  };

  [[nodiscard]] bool is_spilled(const Entry& entry) const {
    return files_.items()[entry.file].spill.serial != 0;
  }
  [[nodiscard]] Entry& entry_of(const BlockName& name) const;
  static Block* find_made(ThreadContext& context, RecordReader& in, const BlockName& name);
  Block& find(ThreadContext& context, const BlockName& name, bool may_be_cold);
  Block& read(ThreadContext& context, const Entry& entry, bool may_be_cold);
  Block& make_stub(ThreadContext& context, const Entry& entry);
  // Requires: lock_.
  void sweep_before(ThreadContext& context, std::size_t bytes);

  SpinLock lock_;               // guards what changes after sort()
  SharedVector<File> files_;    // by id
  SharedVector<File*> spills_;  // by name
  std::array<SharedVector<Entry>, runs> entries_;
  SharedVector<Entry*> borrowed_;  // those of spills that are in memory
  std::size_t borrowed_bytes_ = 0;
  std::size_t next_sweep_bytes_ = 0;
  bool spares_any_ = false;  // the last sweep left blocks that nobody held
  bool prefers_made_ = false;
};

}  // namespace troth::runtime
