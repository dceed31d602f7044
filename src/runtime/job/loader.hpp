// Rebuilds a domain's values and tasks from its parts of a checkpoint, and replays its coroutines. It runs
// off the agent's thread, which goes on answering meanwhile. Every byte is checked as it is read.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/job/saved_blocks.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class Loader {
 public:
  // Returns the cell of a saved address, with a reference. It is called from many threads.
  using FindCell = std::function<Cell&(ThreadContext&, const Address&)>;

  struct Loaded {
    std::vector<Shards> homes;
    std::vector<Address> wide;
    std::vector<Holding> logical_machines;
    std::vector<Cell*> values;  // each with a reference
    std::vector<Task*> tasks;
  };

  Loader(Domain& domain, Host& host, Archive& archive)
      : domain_(domain), host_(host), archive_(archive), blocks_(domain) {}

  // Call these in turn. Each throws DamagedFile, and the second may instead fail the job.
  void read(const std::vector<PartToLoad>& parts);
  void rebuild(const FindCell& find_cell);
  Loaded& loaded() { return loaded_; }

 private:
  struct Part {
    PartToLoad source;
    std::vector<Shards> homes;  // of this domain's share

    [[nodiscard]] bool takes(RecordKind kind, const Address& address) const;
  };
  struct Suspended {
    TaskSpec spec;
    Cell* result;
    Coroutine* coroutine;
    SavedAt saved;
    const Part* part;
  };
  // Each is read, and then rebuilt, by one thread.
  struct File {
    std::uint32_t id;
    const Part* part;
    ByteWriter records{};  // each as its index, its size and its bytes
    std::vector<BlockName> needed{};
    std::vector<Cell*> values{};
    std::vector<Task*> tasks{};
    std::vector<Suspended> suspended{};
  };

  void read_manifest(Part& part, bool first);
  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work);
  void read_file(File& file, bool reads_records, const std::function<bool(const BlockName&)>& wants_block);
  void rebuild_record(Worker& worker, Resolver& resolver, Bytes record, SavedAt saved, File& file);
  void restore_history(ThreadContext& context, ByteReader& in, const std::vector<BlockName>& blocks,
                       History& history);
  Task* replay(Worker& worker, Resolver& resolver, const Suspended& coroutine);

  Domain& domain_;
  Host& host_;
  Archive& archive_;
  SavedBlocks blocks_;
  std::vector<Part> parts_;
  std::vector<File> files_;
  Loaded loaded_;
};

}  // namespace troth::runtime
