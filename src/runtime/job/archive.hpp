// A domain's checkpoint files, and their format.
//
// A data file is a version tag, then records, each as its size, its bytes and their checksum. It never
// changes. A manifest lists the data files of one checkpoint's part, with a bit for each record that is still
// live. So a value or task is written once, however many checkpoints it lives through.
#pragma once

#include <map>
#include <string>

#include "runtime/job/host.hpp"
#include "runtime/task/logical_machines.hpp"

namespace troth::runtime {

inline constexpr std::string_view data_tag = "troth-data-v1\n";

struct DataFile {
  std::string name;
  std::uint64_t bytes = 0;
  std::uint32_t records = 0;
  std::vector<std::uint8_t> live;  // a bit for each record

  [[nodiscard]] bool is_live(std::uint32_t record) const {
    return (live.at(record / 8) >> record % 8 & 1) != 0;
  }
  void mark(std::uint32_t record) {
    if (record / 8 >= live.size()) live.resize(record / 8 + 1);
    live[record / 8] |= static_cast<std::uint8_t>(1U << record % 8);
  }
};

struct Manifest {
  std::uint64_t finished_tasks = 0;
  std::vector<Space> spaces;  // whose promises have their home in this part
  std::vector<DataFile> files;
  std::vector<Address> wide;  // promises that this part reached by the tree
  std::vector<Holding> logical_machines;

  [[nodiscard]] ByteWriter encode() const;
  // Throws Malformed.
  static Manifest decode(Bytes bytes);
};

// Calls visit(index, bytes) for each live record. Throws Malformed if one is damaged.
void read_records(Bytes contents, const DataFile& file,
                  const std::function<void(std::uint32_t, Bytes)>& visit);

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
