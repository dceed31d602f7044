// Rebuilds a domain's values and tasks from its parts of a checkpoint, and has its coroutines replayed. It
// runs off the agent's thread, which goes on answering meanwhile. Every byte is checked as it is read.
// The large blocks of values and tasks are not read: they start cold.
//
// A replay makes its coroutine's buffers a second time, so only histories' blocks are read before that.
// Records would take as much memory as what they stand for, so they are not kept, but read again for each
// step.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/checkpoint/replays.hpp"

namespace troth::runtime {

class Loader {
 public:
  struct Loaded {
    std::vector<Shards> homes;
    std::vector<Address> wide;
    std::vector<Holding> logical_machines;
    std::vector<Binding> bindings;
    RestoredCells* cells = nullptr;
    std::vector<Task*> tasks;
    std::vector<Task*> spread_tasks;  // of parts that were shared out
  };

  Loader(Domain& domain, Host& host, Archive& archive) : domain_(domain), host_(host), archive_(archive) {}

  // Call these in turn. Each throws DamagedFile, and the second may instead fail the job.
  void read(const std::vector<PartToLoad>& parts);
  void rebuild();
  Loaded& loaded() { return loaded_; }

 private:
  struct Part {
    PartToLoad source;
    std::vector<Shards> all_homes;
    std::vector<Shards> homes;  // of this domain's share

    [[nodiscard]] bool takes(RecordKind kind, const Address& address) const;
  };
  class ThreadResolver;
  struct Record;
  // Each is read, and then rebuilt, by one thread.
  struct File {
    std::uint32_t id;
    const Part* part;
    std::vector<bool> taken{};  // for each record: it is of a value or task of this domain's
    std::size_t cells = 0;      // about how many those name
    bool has_coroutines = false;
    bool has_small_blocks = false;
    std::vector<BlockName> needed{};  // if its part is shared out
    std::vector<BlockName> of_histories{};
    std::vector<BlockName> named{};  // by any of its records
    std::vector<std::pair<BlockName, RecordPlace>> unchecked{};
    std::vector<Task*> tasks{};
  };
  using Rebuild = std::function<void(Worker&, Resolver&, Record&, File&)>;

  void read_manifest(Part& part, bool first);
  void each_live_record(const File& file,
                        const std::function<void(RecordReader&, RecordKind, RecordPlace)>& visit);
  void survey(File& file);
  void check_unnamed_blocks(std::size_t share, std::size_t shares) const;
  boost::unordered_flat_set<BlockName> take_names(std::vector<BlockName> File::*list);
  void read_small_blocks(const std::function<bool(const File&, const BlockName&)>& wants);
  void keep_in_memory(ThreadContext& context, const BlockName& name, Block& block);
  // With a reference, or null.
  Block* in_memory(const BlockName& name) const;
  void each_record(const Rebuild& rebuild);
  void rebuild_value(Worker& worker, Resolver& resolver, Record& record, const Part& part) const;
  void rebuild_coroutine(Worker& worker, Resolver& resolver, Record& record, const Part& part);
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
