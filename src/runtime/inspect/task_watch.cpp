#include "runtime/inspect/task_watch.hpp"

#include <unistd.h>

#include <set>

#include "base/family.hpp"
#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

constexpr Duration between_looks = std::chrono::milliseconds(800);
constexpr Duration long_file_wait = std::chrono::seconds(5);
constexpr Duration long_at_work = std::chrono::seconds(10);
constexpr Duration longest_break = std::chrono::minutes(5);
// Of a core. A loop that only polls takes less.
constexpr double computing_share = 0.05;

}  // namespace

TaskWatch::TaskWatch(const Domain& domain, std::string machine)
    : domain_(domain),
      machine_(std::move(machine)),
      watches_(domain.scheduler.workers()),
      looked_at_(domain.clock.now()) {}

const launch::Stillness& TaskWatch::look() {
  const Instant now = domain_.clock.now();
  if (now < looked_at_ + between_looks) return stillness_;
  elapsed_ = now - std::exchange(looked_at_, now);
  // A machine that was paused has not been running its tasks meanwhile.
  passed_ = std::min(elapsed_, 2 * between_looks);
  earlier_sights_ = std::exchange(sights_, {});
  stillness_ = {};
  std::optional<Helpers> helpers;
  for (std::size_t worker = 0; worker < watches_.size(); ++worker)
    stillness_.include(look_at(domain_.scheduler.threads()[worker], watches_[worker], helpers));
  return stillness_;
}

bool TaskWatch::has_helpers(const Domain& domain) {
  TaskWatch watch(domain, "");
  watch.look_at_helpers();
  return !watch.sights_.empty();
}

launch::Stillness TaskWatch::look_at(const WorkerState& thread, Watch& watch,
                                     std::optional<Helpers>& helpers) {
  const std::array<std::int64_t, 3> counts{thread.finished.get(), thread.work_nanoseconds.get(),
                                           thread.bookmark.steps.load(relaxed)};
  const bool has_gone_on = std::exchange(watch.counts, counts) != counts;
  const std::optional<TaskSight> task = Peek(domain_).running_on(thread);
  if (!task || task->spec.name != watch.task_name) {
    watch = {counts, task ? task->spec.name : 0};
    return {.any_stirs = has_gone_on || task};
  }
  watch.age += passed_;
  // A wait for memory is the runtime's doing, and the task that is stuck may be its cause.
  if (thread.state.load() == WorkerState::blocked || thread.locked_out.load() || thread.is_parked.load())
    return {.any_stirs = has_gone_on};
  const Life life = has_gone_on || thread.awaits_keeper.load()
                        ? Life::computes
                        : life_of_task(thread.thread_id.load(), helpers);
  if (life >= Life::moves_data) {
    watch.without_progress = {};
    return {.any_stirs = true, .any_long_at_work = watch.age >= long_at_work};
  }
  watch.without_progress += passed_;
  const bool has_hung = watch.without_progress >= long_file_wait && life == Life::still &&
                        sights_.at(thread.thread_id.load()).wait == ThreadSight::Wait::file;
  return {.seconds = std::chrono::duration<double>(watch.without_progress).count(),
          .task = describe(task->spec),
          .machine = machine_,
          .any_stirs = life == Life::stirs,
          // It may compute and wait by turns.
          .any_long_at_work =
              watch.age - watch.without_progress >= long_at_work && watch.without_progress < longest_break,
          .hung = has_hung ? std::set{machine_} : std::set<std::string>()};
}

TaskWatch::Life TaskWatch::life_of_task(int thread, std::optional<Helpers>& helpers) {
  const std::optional<ThreadSight> sight = sight_of(folder_of_thread(thread));
  if (!sight) return Life::computes;
  const Life own = life_of_thread(thread, *sight);
  if (own >= Life::moves_data || sight->wait == ThreadSight::Wait::file) return own;
  if (!helpers) helpers = look_at_helpers();
  // A thread that only keeps time or a log must not hide a dead connection.
  const bool counts_threads = sight->wait != ThreadSight::Wait::other || helpers->threads == Life::computes;
  return std::max({own, helpers->processes, counts_threads ? helpers->threads : Life::still});
}

TaskWatch::Life TaskWatch::life_of_thread(int id, const ThreadSight& sight) {
  sights_[id] = sight;
  const auto earlier = earlier_sights_.find(id);
  if (earlier == earlier_sights_.end()) return Life::computes;
  const ThreadSight& before = earlier->second;
  const bool has_slept = sight.sleeps != before.sleeps;
  sights_[id].quiet_seconds =
      std::chrono::duration<double>(elapsed_).count() + (has_slept ? 0 : before.quiet_seconds);
  const bool is_short_of_a_core = sight.wait == ThreadSight::Wait::none && !has_slept;
  const std::chrono::duration<double> used(sight.cpu_seconds - before.cpu_seconds);
  if (is_short_of_a_core || used >= computing_share * passed_) return Life::computes;
  using enum ThreadSight::Wait;
  if (sight.traffic != before.traffic || was_woken_by_data(before, sight, elapsed_)) return Life::moves_data;
  return has_slept || sight.wait == limited || sight.wait == polling || sight.limit_seconds != 0
             ? Life::stirs
             : Life::still;
}

TaskWatch::Life TaskWatch::life_of_processes(const std::vector<int>& children) {
  Life most = Life::still;
  for (const int child : children) {
    const std::vector<int> ids = threads_beside(folder_of_thread(child));
    const auto is_of_child = [&](const WorkerState& worker) {
      return std::ranges::count(ids, worker.thread_id.load()) != 0;
    };
    if (std::ranges::any_of(domain_.scheduler.worker_threads(), is_of_child)) continue;  // it is a node
    for (const int id : ids) {
      if (const std::optional<ThreadSight> sight = sight_of(folder_of_thread(id)))
        most = std::max(
            {most, life_of_thread(id, *sight), life_of_processes(children_of(folder_of_thread(id)))});
    }
  }
  return most;
}

TaskWatch::Helpers TaskWatch::look_at_helpers() {
  std::set<int> not_helpers;
  std::set<int> all;
  for (const WorkerState& worker : domain_.scheduler.worker_threads()) {
    const int id = worker.thread_id.load();
    not_helpers.insert(id);
    if (all.contains(id)) continue;
    const std::vector<int> of_node = threads_beside(folder_of_thread(id));
    all.insert(of_node.begin(), of_node.end());
    if (!of_node.empty()) not_helpers.insert(of_node.front());
  }
  Helpers helpers{.processes = life_of_processes(orphans_of_family(getpid(), getppid()))};
  for (const int id : all) {
    helpers.processes = std::max(helpers.processes, life_of_processes(children_of(folder_of_thread(id))));
    if (not_helpers.contains(id)) continue;
    if (const std::optional<ThreadSight> sight = sight_of(folder_of_thread(id)); sight && !sight->is_runtimes)
      helpers.threads = std::max(helpers.threads, life_of_thread(id, *sight));
  }
  return helpers;
}

}  // namespace troth::runtime
