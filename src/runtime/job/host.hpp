// What an agent needs from the world around it, apart from the clock and the network. A real process talks to
// its keeper and its disk; the simulator supplies its own.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "launch/extent.hpp"
#include "launch/groups.hpp"
#include "launch/lingering.hpp"
#include "launch/mail.hpp"
#include "launch/spending.hpp"
#include "runtime/domain/bytes.hpp"
#include "runtime/domain/cell.hpp"
#include "runtime/domain/service.hpp"
#include "runtime/domain/topology.hpp"
#include "runtime/job/opened_libraries.hpp"
#include "troth/job.hpp"

namespace troth::runtime {

using launch::GroupRequest;
using launch::GroupResult;

// Exceptions that no task caught, in a job that succeeded all the same.
struct UnreadErrors {
  std::uint64_t count = 0;
  std::vector<std::string> first;
};

// The steps of chains that agents applied. A message is also one of the puts.
struct RemoteOperations {
  std::uint64_t atomics = 0;
  std::uint64_t puts = 0;
  std::uint64_t gets = 0;
  // Those handed to code that may have to answer: the Messenger's, and a relay's first attach.
  std::uint64_t messages = 0;

  void operator+=(const RemoteOperations& more) {
    *this = {atomics + more.atomics, puts + more.puts, gets + more.gets, messages + more.messages};
  }
};

struct Evictions {
  std::uint64_t evicted_bytes = 0;
  std::uint64_t written_bytes = 0;  // for that alone, and not for a checkpoint
  std::uint64_t read_bytes = 0;

  void operator+=(const Evictions& more) {
    *this = {evicted_bytes + more.evicted_bytes, written_bytes + more.written_bytes,
             read_bytes + more.read_bytes};
  }
};

// A finished file with the pieces of the result that one domain wrote.
struct Segment {
  std::array<char, 32> hash{};
  std::uint64_t bytes = 0;
  std::uint64_t domain = 0;
};

struct Segments {
  std::vector<Segment> each;
  std::vector<launch::Extent> extents;       // of all the result's files, in order
  std::vector<std::uint64_t> extent_counts;  // by file
};

struct Totals {
  std::uint64_t tasks = 0;
  std::uint64_t restored_tasks = 0;
  std::uint64_t leaked_promises = 0;
  std::uint64_t network_bytes = 0;
  std::uint64_t network_packets = 0;
  std::uint64_t peak_heap_bytes = 0;
  std::uint64_t stolen_tasks = 0;
  Duration work{};  // in tasks, during this attempt
  Duration path{};  // the longest chain of it that led to the result
  Burden burden;
  Duration runtime{};  // of workers: between tasks, while they had one to go on to
  Duration run{};      // from when this attempt could run tasks
  UnreadErrors unread_errors;
  std::vector<std::uint64_t> profile;  // see domain/profile.hpp
  RemoteOperations operations;
  Evictions evictions;
  Segments segments{};
  bool may_have_emitted = false;  // during this attempt
  OpenedLibraries libraries{};
  launch::Moments moments{};
};

struct SavedPart {
  std::vector<std::string> files;  // the manifest is last
  std::uint64_t memory_bytes = 0;  // about what it takes of the budget of whoever loads it
  bool has_running_task = false;   // whose work so far it lacks
  bool is_overtaken = false;       // tasks ran on after its cut, although that was to be final
};

// A part may be shared out among several domains, each of which loads some of its shards.
struct PartToLoad {
  std::string manifest;
  std::uint32_t share = 0;
  std::uint32_t shares = 1;
};

// How long after a nap should have ended a thread had finished a short task, over some tries.
struct Lateness {
  static constexpr Duration nap = std::chrono::milliseconds(2);
  static constexpr Duration task = std::chrono::microseconds(50);
  // One long stall says little about the next second.
  static constexpr Duration most = std::chrono::milliseconds(20);

  void add(Duration late) {
    sum += std::min(late, most);
    ++tries;
  }

  Duration sum{};
  std::uint32_t tries = 0;
};

class Host {
 public:
  virtual ~Host() = default;

  // The job's end, in domain 0 and in the background: each file is begun with its own bytes, its pieces are
  // appended, and then the job has finished.
  // Before each step, it is told how many bytes are known to be still unwritten.
  virtual void expect_result(std::uint64_t /*bytes*/) {}
  virtual void begin_result(const report& /*result*/) {}
  virtual void append_to_result(const report& /*result*/, std::size_t /*file*/, Bytes /*piece*/) {}
  // In any domain and in the background, if it takes_segments(): pieces go to its segment instead. The first
  // returns their offset, and the second none if nothing was appended.
  virtual std::uint64_t append_to_segment(Bytes /*bytes*/) { return 0; }
  virtual std::optional<Segment> close_segment() { return std::nullopt; }
  [[nodiscard]] virtual bool takes_segments() const { return false; }
  virtual void finished(const report& result, const Totals& totals) = 0;
  virtual void failed(std::string_view error) = 0;
  virtual void unreachable(DomainIndex peer) = 0;
  // It ends the attempt. The next should start from the job's root.
  virtual void diverged(std::string_view evidence) = 0;

  // In domain 0 of a trunk. Each request is answered by Housekeeper::group_returned(). After the second, the
  // job must go on in a new attempt that has no groups.
  virtual void offer_groups(const std::vector<GroupRequest>& /*requests*/) {}
  virtual void groups_failed(std::string_view /*why*/) {}

  // Each request is answered by Housekeeper::mail_answered(). The second is this machine's fault, and ends
  // the attempt.
  virtual void post(const std::vector<launch::MailRequest>& /*requests*/) {}
  virtual void cannot_emit(std::string_view /*why*/) {}

  // Any thread may call this, for a finished file of a part that is still being written.
  virtual void saved_file(Epoch epoch, const std::string& name, std::uint64_t bytes) = 0;
  virtual void saved(Epoch epoch, const SavedPart& part) = 0;
  virtual void save_failed(Epoch epoch, std::string_view error) = 0;
  // The answer to Housekeeper::salvage(). The part has no files if it failed.
  virtual void salvaged(Epoch epoch, const SavedPart& part) = 0;
  // These three follow Housekeeper::linger().
  virtual void lingering(const launch::Remnant& /*remnant*/) {}
  // Stops a worker for good, wherever it is, or returns false.
  virtual bool park(std::uint32_t /*worker*/) { return false; }
  // Whether the program has nothing but its workers that might go on, or hinder the next attempt.
  virtual bool has_only_workers() { return true; }
  // In domain 0, once every domain has resumed from a checkpoint that had finished this many tasks.
  virtual void restored(std::uint64_t /*tasks*/) {}
  virtual void restore_failed(const std::string& file, std::string_view error) = 0;
  // The same, where a system call failed and nothing is known against the file.
  virtual void restore_unreadable(const std::string& file, std::string_view error) {
    restore_failed(file, error);
  }

  // A value that this attempt evicted cannot be read back.
  virtual void value_lost(std::string_view error) = 0;

  // Those that this domain's tasks have opened so far, and those of the parts that it loaded. Any thread may
  // call these.
  virtual OpenedLibraries opened_libraries() { return {}; }
  // Those of the last so long.
  virtual launch::Moments moments(Duration /*span*/) { return {}; }
  virtual void inherit_libraries(const OpenedLibraries& /*earlier*/) {}

  // Returns what has been measured since the last call, and goes on measuring for `time`.
  virtual Lateness take_lateness(Duration /*time*/) { return {}; }

  // Runs `work` off the agent's thread, and then wakes the agent. The agent starts one at a time.
  virtual void in_background(std::function<void()> work) = 0;
  // The same for the store, whose work must not wait for a checkpoint.
  virtual void beside_background(std::function<void()> work) { in_background(std::move(work)); }
  // Calls `work` with every index below `count`, on as many threads as the domain has workers. They are
  // like workers' threads, and last as long: a coroutine's frame may keep the address of a thread's `errno`.
  virtual void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) = 0;
};

}  // namespace troth::runtime
