#include "runtime/place/steal_policy.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/place/move_cost.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

// A message that shares no packet costs about as much as this.
constexpr std::size_t lone_message_bytes = 4096;
constexpr std::size_t light_bytes = 2048;
// Brief kinds are seldom timed, so one that waits this long may have turned long.
constexpr std::chrono::milliseconds doubt{100};
constexpr std::size_t largest_trial = 256;
// A queue is locked while a batch is chosen from it.
constexpr std::size_t largest_batch = 4096;
constexpr std::size_t sampled_tasks = 64;
constexpr std::size_t longest_search = 2048;

void shed(RunQueue& queue, std::size_t limit, const std::function<bool(Task&)>& take) {
  using enum RunQueue::Verdict;
  queue.shed(0, [&](Task& task) { return limit-- == 0 ? stop : take(task) ? leaves : stays; });
}

bool is_placed(const Task& task) { return task.spec.place.by != place::rule::anywhere; }

}  // namespace

StealPolicy::StealPolicy(Domain& domain, Duration round_trip)
    : domain_(domain),
      round_trip_(round_trip),
      steal_time_(2 * round_trip + microseconds(200)),
      ready_(domain.scheduler.ready_tasks()) {}

// A family follows its root unless it is placed.
Duration StealPolicy::work_of(const Task& task) const {
  const KindRecord& kind = domain_.kinds[task.spec.kind];
  const std::uint32_t family = is_placed(task) ? 0 : kind.family_nanoseconds[task.spec.depth].load(relaxed);
  return Duration(std::max(kind.nanoseconds.load(relaxed), family));
}

// The rest of a queue is taken to be like the last of the sample: a loop's tasks are alike, and a recursion's
// shrink.
Duration StealPolicy::work_in(RunQueue& queue) const {
  Duration sum{};
  Duration last{};
  std::size_t seen = 0;
  shed(queue, sampled_tasks, [&](Task& task) {
    sum += last = std::max<Duration>(work_of(task), message_time);
    ++seen;
    return false;
  });
  return sum + last * static_cast<std::int64_t>(std::max(queue.size(), seen) - seen);
}

StealPolicy::Verdict StealPolicy::judge(Task& task) const {
  if (task.tied_to_node() || task.spec.kind == forward_kind || task.spec.kind == receive_kind ||
      task.reserved_bytes != 0)
    return Verdict::stays;
  const Duration waited = microseconds(domain_.microseconds.load(relaxed) - task.ready_at);
  if (is_placed(task)) return pays_to_lend(task, waited) ? Verdict::is_lent : Verdict::stays;

  const KindRecord& kind = domain_.kinds[task.spec.kind];
  const Duration backlog(kind.nanoseconds.load(relaxed) * (ready_ / domain_.scheduler.workers()));
  if (waited + backlog < steal_time_) return Verdict::stays;
  // Its result keeps its home, and so comes back.
  const std::uint64_t bytes =
      bytes_to_move(domain_, task, [](const Cell&) { return 0U; }) + kind.output_bytes.load(relaxed);
  const Duration transfer(domain_.peer_loads.nanoseconds_to_move(bytes));
  const Duration late = waited - steal_time_ - transfer;
  const Duration work = work_of(task);
  if (work >= work_worth_moving(task, transfer))
    return (late + backlog).count() >= 0 ? Verdict::goes : Verdict::stays;
  if (work != Duration{} && bytes > light_bytes) return Verdict::stays;
  const bool seems_brief = work != Duration{} && !kind.spawns.load(relaxed);
  return late >= (seems_brief ? doubt : Duration{}) ? Verdict::goes_on_trial : Verdict::stays;
}

// Nothing follows a placed task, so it alone pays for its messages. A team within one machine sends no
// packets that these could share. Its result has to come back too, since its readers were placed near it.
bool StealPolicy::pays_to_lend(Task& task, Duration waited) const {
  const PeerLoads& loads = domain_.peer_loads;
  const std::size_t bytes = task.input_bytes();
  if (waited < 4 * (steal_time_ + Duration(loads.nanoseconds_to_move(bytes))) + microseconds(2000))
    return false;
  const Duration work = work_of(task);
  const Duration cost(loads.nanoseconds_to_move(bytes + messages_for(task) * lone_message_bytes));
  return work == Duration{} || (work >= 2 * cost && (work >= round_trip_ || !is_confined(task)));
}

bool StealPolicy::is_confined(const Task& task) const {
  return domain_.logical_machines.machines_in(task.spec.team) == 1;
}

bool StealPolicy::is_team_root(const Task& task) const {
  return (task.spec.flags & TaskSpec::routed) != 0 && !is_placed(task) && is_confined(task);
}

void StealPolicy::visit_team_roots(const std::function<bool(Task&)>& take) const {
  for (WorkerState& thread : domain_.scheduler.worker_threads()) {
    shed(thread.queue, longest_search,
         [&](Task& task) { return is_team_root(task) && judge(task) != Verdict::stays && take(task); });
  }
}

std::size_t StealPolicy::count_team_roots() const {
  std::size_t roots = 0;
  visit_team_roots([&](Task& /*root*/) {
    ++roots;
    return false;
  });
  return roots;
}

Task* StealPolicy::take_team_root(const std::function<bool(Task&)>& admits) {
  Task* taken = nullptr;
  visit_team_roots([&](Task& root) {
    return taken == nullptr && admits(root) && pin_arguments(domain_, root) && (taken = &root) != nullptr;
  });
  return taken;
}

StealPolicy::Surplus StealPolicy::surplus(std::size_t enough) const {
  Surplus found;
  for (WorkerState& thread : domain_.scheduler.worker_threads()) {
    if (found.tasks >= enough) break;
    if (thread.queue.top() == no_priority) continue;
    shed(thread.queue, 8, [&](Task& task) {
      found.any_confined = found.any_confined || is_confined(task);
      found.tasks += !is_team_root(task) && judge(task) != Verdict::stays ? 1 : 0;
      return false;
    });
  }
  return found;
}

std::vector<Task*> StealPolicy::take_batch(std::uint32_t idle_workers, std::size_t thieves,
                                           std::uint32_t first_queue,
                                           const std::function<bool(Task&)>& admits) {
  std::vector<Task*> taken;
  Duration share{};
  Duration loan = idle_workers * (4 * round_trip_ + microseconds(1000));
  const std::span<WorkerState> threads = domain_.scheduler.worker_threads();
  for (std::size_t i = 0; i < threads.size(); ++i) {
    RunQueue& queue = threads[(first_queue + i) % threads.size()].queue;
    share += work_in(queue) / static_cast<std::int64_t>(thieves + 1);
    const std::size_t end = std::min(largest_batch, taken.size() + (queue.size() + 1) / 2);
    shed(queue, end - taken.size() + 8, [&](Task& task) {
      if (share <= Duration{} || taken.size() == end || is_team_root(task)) return false;
      const Verdict verdict = judge(task);
      if (verdict == Verdict::stays || (verdict != Verdict::goes && taken.size() >= largest_trial))
        return false;
      if (verdict == Verdict::is_lent && loan <= Duration{} && taken.size() >= idle_workers) return false;
      if ((admits && !admits(task)) || !pin_arguments(domain_, task)) return false;
      const Duration work = std::max<Duration>(work_of(task), message_time);
      share -= work;
      loan -= work;
      ready_ -= std::min<std::size_t>(ready_, 1);
      taken.push_back(&task);
      return true;
    });
  }
  return taken;
}

}  // namespace troth::runtime
