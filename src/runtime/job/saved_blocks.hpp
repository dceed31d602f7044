// The blocks of a checkpoint that is being loaded, by name. Those of spills stay on the disk until a replay
// wants them, and go again once it has dropped them, so a history may be far larger than memory. Thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "runtime/job/archive.hpp"
#include "runtime/task/spill.hpp"

namespace troth::runtime {

// A checkpoint cannot be loaded, because of one of its files.
class DamagedFile : public std::runtime_error {
 public:
  DamagedFile(const std::string& file, const std::string& why) : std::runtime_error(why), file_(file) {}
  [[nodiscard]] const char* file() const { return file_.what(); }

 private:
  std::runtime_error file_;  // a string whose copying cannot throw
};

// Whatever `work` throws is blamed on `file`, unless it already names one.
template <class Work>
auto blaming(const std::string& file, const Work& work) {
  try {
    return work();
  } catch (const DamagedFile&) {
    throw;
  } catch (const std::exception& problem) {
    throw DamagedFile(file, problem.what());
  }
}

class SavedBlocks {
 public:
  explicit SavedBlocks(Domain& domain) : domain_(domain) {}

  // Takes `block`.
  void add(ThreadContext& context, const BlockName& name, Block& block);
  // `file` must outlast this.
  void add_spilled(const BlockName& name, std::uint32_t file_id, const DataFile& file, RecordPlace place);
  // These return a reference.
  Block& find(ThreadContext& context, const BlockName& name);
  Spill& spill(ThreadContext& context, const BlockName& name);
  void clear(ThreadContext& context);

 private:
  struct SpillFile {
    std::uint32_t id;
    const DataFile* file;
    Spill* adopted = nullptr;
  };
  struct Spilled {
    const SpillFile* in;
    RecordPlace place;
  };

  Block& keep_borrowed(ThreadContext& context, const BlockName& name, Block& block);

  Domain& domain_;
  SpinLock lock_;
  boost::unordered_flat_map<BlockName, Block*> in_memory_;  // each with a reference
  std::map<BlockName, SpillFile> spills_;
  boost::unordered_flat_map<BlockName, Spilled> spilled_;
  std::vector<BlockName> borrowed_;  // those in memory that came from spills
  std::size_t borrowed_bytes_ = 0;
  std::size_t next_sweep_bytes_ = 0;
};

}  // namespace troth::runtime
