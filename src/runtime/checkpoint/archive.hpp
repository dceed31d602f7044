// A domain's checkpoint files.
//
// A data file holds records of blocks, values and tasks, and never changes. A manifest lists the data files
// of one checkpoint's part, with a bit for each record that is still live. So a block, value or task is
// written once, however many checkpoints it lives through and however many others share it.
#pragma once

#include <map>
#include <string>

#include "runtime/domain/bindings.hpp"
#include "runtime/job/host.hpp"
#include "runtime/promise/homes.hpp"
#include "runtime/store/record_file.hpp"

namespace troth::runtime {

struct DataFile : RecordFile {
  std::vector<std::uint8_t> live;  // a bit for each record
  BlockName spill;                 // if it is one; its blocks are then read only as a replay needs them

  [[nodiscard]] bool is_spill() const { return spill.serial != 0; }
  [[nodiscard]] bool is_live(std::uint32_t record) const {
    return is_spill() || (live.at(record / 8) >> record % 8 & 1) != 0;
  }
  // Returns false if it was live already. Several threads may call it at once.
  bool mark(std::uint32_t record) {
    const auto bit = static_cast<std::uint8_t>(1U << record % 8);
    return (std::atomic_ref(live.at(record / 8)).fetch_or(bit, std::memory_order_relaxed) & bit) == 0;
  }
};

struct Manifest {
  std::uint64_t finished_tasks = 0;
  std::vector<Shards> homes;  // whose promises have their home in this part
  std::vector<DataFile> files;
  std::vector<Address> wide;  // promises that this part reached by the tree
  std::vector<Holding> logical_machines;
  std::vector<Binding> bindings{};  // only in the part of domain 0
  OpenedLibraries libraries{};

  [[nodiscard]] ByteWriter encode() const;
  // Returns the file's name, which ends in a hash of its contents. So no other manifest can pass for it.
  std::string write(Disk& disk, const std::string& stem) const;
  // These throw Malformed.
  static Manifest decode(Bytes bytes);
  static Manifest read(Disk& disk, const std::string& name);
};

// The files that this domain's saved tasks and values may point into.
struct Archive {
  struct Young {
    Instant written;
    std::uint64_t live_bytes = 0;  // at the last checkpoint
  };

  std::map<std::uint32_t, DataFile> files;  // by SavedAt::file
  std::map<std::uint32_t, Young> young;     // those that were written lately
  std::uint32_t last_file = 0;
  std::uint32_t last_committed_file = 0;
  std::uint64_t inherited_tasks = 0;  // finished before the checkpoint that this domain's parts came from
};

}  // namespace troth::runtime
