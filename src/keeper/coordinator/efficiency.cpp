#include "keeper/coordinator/efficiency.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {
namespace {

// Starting a job on more machines takes about this long.
constexpr double brief_seconds = 0.2;
constexpr double busy_share = 0.7;
// Finding a task is timed as idleness, and beside tasks shorter than this it shows.
constexpr double tiny_task_seconds = 2e-6;

struct Measures {
  double workers;
  double run_seconds;
  double parallelism;
  double task_seconds;  // the mean
  double work;          // this and the next two are shares of the workers' time
  double network;
  double idle;
};

std::string advice_for(const Measures& job) {
  if (job.run_seconds < brief_seconds)
    return fmt::format("More machines would not help: the tasks took only {:.2f} s.", job.run_seconds);
  if (job.parallelism < 2 * job.workers) {
    return fmt::format(
        "More machines would {}: the critical path leaves work for {:.1f} workers, and it had {}.",
        job.parallelism < 1.1 * job.workers ? "not help" : "help little", job.parallelism, job.workers);
  }
  if (job.work >= busy_share) {
    return fmt::format("More machines would help: the workers were busy, and there is work for up to {:.0f}.",
                       job.parallelism);
  }
  if (job.network >= job.idle) {
    return fmt::format(
        "More machines would help little: {:.0f}% of the time went to the network. Place tasks near their "
        "inputs, or make them larger.",
        100 * job.network);
  }
  if (job.task_seconds < tiny_task_seconds) {
    return fmt::format(
        "More machines may help, but larger tasks would first: at {:.0f} ns each, scheduling them is much of "
        "the cost.",
        job.task_seconds * 1e9);
  }
  return fmt::format(
      "More machines would help little: these were idle {:.0f}% of the time, though there is work for {:.0f} "
      "workers. Look in a trace for uneven placement, or for waits along the critical path.",
      100 * job.idle, job.parallelism);
}

}  // namespace

void judge_efficiency(Json& figures) {
  const double workers = figures.value("workers", 0.0);
  const double run = figures.value("run_seconds", 0.0);
  const double capacity = workers * run;
  if (capacity <= 0) return;
  // Short tasks are only sampled, so their sum may be a little over.
  const double work = std::min(capacity, figures.value("work_seconds", 0.0));
  const double network = std::min(capacity - work, figures.value("network_seconds", 0.0));
  const double idle = capacity - work - network;

  // The path runs through every attempt. The work of those before the checkpoint is judged from their tasks.
  const double tasks = figures.value("tasks", 0.0);
  const double all_work = work * tasks / std::max(1.0, tasks - figures.value("restored_tasks", 0.0));
  const double parallelism = std::max(1.0, all_work / std::max(1e-9, figures.value("path_seconds", 0.0)));
  figures.update({{"work_seconds", work},
                  {"network_seconds", network},
                  {"idle_seconds", idle},
                  {"parallelism", parallelism},
                  {"advice", advice_for({workers, run, parallelism, all_work / std::max(1.0, tasks),
                                         work / capacity, network / capacity, idle / capacity})}});
}

}  // namespace troth::keeper
