// Rebuilds a domain's values and tasks from its parts of a checkpoint, and has its coroutines replayed. It
// runs off the agent's thread, which goes on answering meanwhile. Every byte is checked as it is read.
//
// A replay makes its coroutine's buffers a second time, so large blocks are read only after that.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/job/replays.hpp"

namespace troth::runtime {

class Loader {
 public:
  struct Loaded {
    std::vector<Shards> homes;
    std::vector<Address> wide;
    std::vector<Holding> logical_machines;
    std::vector<Cell*> values;  // each with a reference
    std::vector<Task*> tasks;
  };

  Loader(Domain& domain, Host& host, Archive& archive) : domain_(domain), host_(host), archive_(archive) {}

  // Call these in turn. Each throws DamagedFile, and the second may instead fail the job.
  void read(const std::vector<PartToLoad>& parts);
  void rebuild();
  Loaded& loaded() { return loaded_; }

 private:
  struct Part {
    PartToLoad source;
    std::vector<Shards> homes;  // of this domain's share

    [[nodiscard]] bool takes(RecordKind kind, const Address& address) const;
  };
  class ThreadResolver;
  // Each is read, and then rebuilt, by one thread.
  struct File {
    std::uint32_t id;
    const Part* part;
    ByteWriter records{};  // each as its index, its size and its bytes
    std::vector<BlockName> needed{};
    std::vector<Cell*> values{};
    std::vector<Task*> tasks{};
  };

  void read_manifest(Part& part, bool first);
  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work);
  void read_file(File& file, bool reads_records, const std::function<bool(const BlockName&)>& wants_block);
  void keep_in_memory(ThreadContext& context, const BlockName& name, Block& block);
  // With a reference, or null.
  Block* in_memory(const BlockName& name) const;
  void rebuild_records(bool coroutines);
  void rebuild_record(Worker& worker, Resolver& resolver, Bytes record, SavedAt saved, File& file);
  void restore_history(ThreadContext& context, Resolver& resolver, ByteReader& in,
                       const std::vector<BlockName>& blocks, History& history);
  void replay(ThreadContext& context);

  Domain& domain_;
  Host& host_;
  Archive& archive_;
  SpinLock lock_;  // guards additions to these two
  Replays* replays_ = nullptr;
  boost::unordered_flat_map<BlockName, Block*> in_memory_;  // each with a reference
  std::vector<Part> parts_;
  std::vector<File> files_;
  Loaded loaded_;
};

}  // namespace troth::runtime
