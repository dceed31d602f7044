// Everything that the nodes of one domain share. It lies at the start of their common mapping, which was made
// before they forked, so pointers into it, and to what existed by then, hold in every one of them.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "launch/input_checksums.hpp"
#include "launch/lingering.hpp"
#include "launch/placed_inputs.hpp"
#include "launch/trace.hpp"
#include "memory/heap.hpp"
#include "runtime/domain/bindings.hpp"
#include "runtime/domain/budget.hpp"
#include "runtime/domain/cell_table.hpp"
#include "runtime/domain/claimed_progress.hpp"
#include "runtime/domain/decoded_cache.hpp"
#include "runtime/domain/disk.hpp"
#include "runtime/domain/error_ledger.hpp"
#include "runtime/domain/links.hpp"
#include "runtime/domain/logical_machines.hpp"
#include "runtime/domain/memos.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/domain/outbox.hpp"
#include "runtime/domain/outlet.hpp"
#include "runtime/domain/peer_loads.hpp"
#include "runtime/domain/resting.hpp"
#include "runtime/domain/scheduler.hpp"
#include "runtime/domain/windows.hpp"
#include "troth/job.hpp"

namespace troth::runtime {

class DirectInputs;
struct Routes;
struct Seat;

// What all domains of an attempt agree on.
struct Attempt {
  Topology topology;
  std::uint32_t number = 1;
  detail::Entry entry = nullptr;
  std::vector<std::string> arguments;
  bool checkpoints = false;
  // Submitted name to local path. Without the table, names are paths.
  std::optional<std::map<std::string, std::string>> inputs;
  std::map<std::string, launch::InputChecksums> input_checksums;  // by path
  std::shared_ptr<DirectInputs> direct_inputs;                    // only in a direct run
  // If set, it is given the trace in pieces, by any thread at any time.
  launch::TraceSink write_trace;
  std::uint32_t host_cores = UINT32_MAX;  // of this domain's host, which may have fewer than it has workers
  std::shared_ptr<Disk> disk;             // for checkpoints
  std::shared_ptr<DecodedCaches> decoded = std::make_shared<DecodedCaches>();  // each process's own
  // The trunk of a job may send groups away, and a group may not. Both need a folder for their bundles.
  enum class Kind : std::uint8_t { whole, trunk, group } kind = Kind::whole;
  std::shared_ptr<Disk> bundles{};
  std::map<std::string, launch::PlacedInput> placed_inputs{};  // by name
  std::string input_socket{};
  std::shared_ptr<Disk> envelopes{};  // see launch/mail.hpp
  std::string envelope_prefix{};
  std::uint32_t job_width = 1;  // these two are as in a Launch
  bool inherits_groups = false;
  bool is_driven = false;  // its root is spawned only when its driver closes
  // The job's error if the standard input has been read as it may not be, or else null.
  const char* (*misuse_of_input)() = []() -> const char* { return nullptr; };
  struct Lingerer : launch::Lingerer {
    DomainIndex domain = 0;
  };
  std::vector<Lingerer> lingerers{};  // in order of their names; see task/lingerers.hpp

  void add_lingerers(DomainIndex domain, std::span<const launch::Lingerer> more);
  [[nodiscard]] Space space_of(DomainIndex domain) const { return number << 16 | domain; }
};

// The state of the checkpoint being cut; see task/cut.hpp.
struct Cut {
  // Call before anything that came from another domain in that epoch can be seen here.
  void enter(Epoch theirs) { raise_to(epoch, theirs); }

  alignas(64) std::atomic<Epoch> epoch{1};
  std::atomic<Epoch> keep_through{0};  // while not 0, what existed by the end of this epoch is not yet saved
  alignas(64) SpinLock lock;
  Cell* retained = nullptr;                // values that died in the meantime
  SharedVector<std::byte> overtaken;       // records of tasks that ran in the meantime
  SharedVector<Block*> overtaken_blocks;   // that those name, each with a reference
  SharedVector<Spill*> overtaken_spills;   // likewise
  std::atomic<std::size_t> kept_bytes{0};  // about the size of all those
  std::atomic<bool> spoiled{false};        // one of those had no history
  std::atomic<bool> keeps_memory{false};   // from its arming until it is written or given up
  std::atomic<bool> unaffordable{false};   // a task needs that memory
  std::atomic<std::int32_t> unsavable{0};  // histories that were dropped, and spills that were lost
  // A task that has not repeated what the checkpoint says that it did. It never goes on.
  std::atomic<const Task*> diverged{nullptr};
};

// What has been seen of one kind of task. Races between writers only lose a sample.
struct KindRecord {
  static constexpr std::size_t depths = 64;
  // Below this, a family gains less from an order than its tasks lose by leaving the plain queue.
  static constexpr std::uint64_t slight_nanoseconds = 30'000;

  // A task's priority, unless that is a rank which it got only because no task of its kind had been timed.
  [[nodiscard]] std::int64_t present_priority(const TaskSpec& spec) const {
    const bool is_slight = nanoseconds.load(std::memory_order_relaxed) - 1 < slight_nanoseconds &&
                           !spawns.load(std::memory_order_relaxed);
    return is_slight && !spec.has_given_priority() ? 0 : spec.priority;
  }

  // 0 if it is not known.
  [[nodiscard]] std::uint64_t family_at(std::uint8_t depth) const {
    return (spawns.load(relaxed) ? family_nanoseconds[depth] : nanoseconds).load(relaxed);
  }

  std::atomic<std::uint32_t> nanoseconds{0};
  std::atomic<std::uint32_t> output_bytes{0};
  std::atomic<bool> ships_arguments{false};
  std::atomic<bool> asks{false};       // it has made an allocation that was large enough to ask the budget
  std::atomic<bool> has_ended{false};  // one of them has, or its first segment
  std::atomic<std::uint64_t> trial_bytes{0};               // the inputs of those that began before then
  std::array<std::atomic<const void*>, 4> trial_inputs{};  // the first of those, which others may share
  std::atomic<std::uint16_t> owed_logs{0};    // so many more are logged, since one has held up a cut
  std::atomic<std::uint32_t> input_bytes{0};  // of its largest input; this and the rest are the Placer's
  std::atomic<std::uint32_t> all_bytes{0};    // of its arguments, inputs and output
  std::atomic<bool> spawns{false};
  std::atomic<bool> walks{false};          // it spawns, and an input has held futures
  std::atomic<std::uint32_t> last_row{0};  // from here on, see place/dealer.hpp
  std::atomic<std::uint32_t> last_work{0};
  std::atomic<Instant> awaited_since{};
  // A coroutine's *step* lasts from one await to the next. Only its first runs are counted.
  std::atomic<std::uint32_t> counted_runs{0};
  std::atomic<std::uint32_t> steps{0};
  std::atomic<std::uint64_t> steps_nanoseconds{0};
  alignas(64) std::array<std::atomic<std::uint32_t>, depths> family_nanoseconds{};

  // For a kind that starts a parallel loop: what has run since the last start, and what was decided then.
  struct Loops {
    std::atomic<std::uint64_t> indices{0};
    std::atomic<std::uint64_t> nanoseconds{0};
    std::atomic<std::uint32_t> most_merged{0};
  } loops;
};

using WatchedTasks = SharedSet<ThreadContext, Task*>;

struct Domain {
  // How much address space a domain needs for a budget.
  static std::size_t mapping_bytes(std::size_t budget_bytes, Topology::Shape shape,
                                   std::uint32_t domains = 1);
  static Domain& create(std::span<std::byte> zeroed, const Attempt& attempt, DomainIndex index,
                        std::size_t budget_bytes, const Clock& clock, Signals& signals);

  // Ends the job with an error. It allocates nothing, and the first message wins.
  void fail(std::string_view message);
  [[nodiscard]] bool has_failed() const { return failure_state.load(std::memory_order_acquire) == 2; }
  // Withheld tasks keep their arguments, and all in one domain.
  [[nodiscard]] bool may_fit_without_groups() const {
    return budget.has_failed() && withheld_tasks.load() != 0;
  }
  void stop_guessing() {
    if (!must_not_guess.load(relaxed)) must_not_guess.store(true, relaxed);
  }
  [[nodiscard]] bool alone() const { return attempt.topology.domains() == 1; }
  // Then the promise's cell is in the slot that its address names, for as long as there is any handle to it.
  [[nodiscard]] bool made_and_houses(const Address& address) const {
    return address.home == space && address.creator == space;
  }
  [[nodiscard]] std::uint32_t cores() const { return std::min(scheduler.workers(), attempt.host_cores); }
  [[nodiscard]] std::int64_t total(OwnCount WorkerState::*tally) const;
  [[nodiscard]] Location locate(Team team, place where) {
    return logical_machines.locate(team, bindings.resolve(logical_machines, team, where));
  }

  const Attempt& attempt;
  const DomainIndex index;
  const Space space;
  const Clock& clock;
  Signals& signals;
  const std::span<std::byte> region;
  memory::Heap& heap;
  const std::span<KindRecord> kinds;
  Routes* const routes;                // null if it is alone
  const std::span<OwnCount> profiles;  // one for each thread; see domain/profile.hpp
  LogicalMachines logical_machines;
  Bindings bindings;
  CellTable cells;
  Scheduler scheduler;
  Budget budget;
  Cut cut;
  alignas(64) BufferTable buffers;
  alignas(64) Histories histories;
  Store store;
  std::atomic<std::uint64_t> block_serials{1};
  PeerLoads peer_loads;
  Windows windows;
  Links links;
  Uplink uplink;
  alignas(64) std::atomic<std::uint32_t> microseconds{0};  // a coarse clock, which the agent advances
  OwnCount network_bytes;
  OwnCount network_packets;
  ErrorLedger errors;
  ClaimedProgress progress;
  std::atomic<std::size_t> withheld_tasks{0};  // see job/groups.hpp
  std::atomic<Waiter*> newly_withheld{nullptr};
  Outbox outbox{};
  DriverSide driver{};
  std::atomic<int> failure_state{0};
  std::array<char, 4096> failure{};
  std::atomic<bool> has_watched{false};
  std::atomic<bool> must_not_guess{false};  // every handle that leaves says so; see promise/foresight.hpp
  WatchedTasks watched{};                   // by their names; see TaskSpec::watched
  Memos memos{};
  Seat* seats = nullptr;  // for its own lingerers, in the same order
  std::size_t seat_count = 0;
};

inline bool is_withheld(const Domain& domain, const TaskSpec& spec) {
  return (spec.flags & TaskSpec::group) != 0 && domain.attempt.kind == Attempt::Kind::trunk;
}

// Such a task is domain 0's, whatever its hints.
inline bool is_for_root_domain(const Domain& domain, const TaskSpec& spec) {
  return is_withheld(domain, spec) || spec.kind == receive_kind || spec.duty() == Duty::name;
}

}  // namespace troth::runtime
