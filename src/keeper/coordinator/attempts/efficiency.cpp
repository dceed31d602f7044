#include "keeper/coordinator/attempts/efficiency.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {
namespace {

// Starting a job on more machines takes about this long.
constexpr double brief_seconds = 0.2;
// In a shorter run, the first touch of its memory is much of the CPU time.
constexpr double settling_seconds = 2;
constexpr double busy_share = 0.7;
// Finding a task is timed as idleness, and beside tasks shorter than this it shows.
constexpr double tiny_task_seconds = 2e-6;

// A machine's link, of 10 Gbit/s, and the least share of what tasks read that crosses it once there are two.
constexpr double link_bytes_a_second = 1.25e9;
constexpr double crossing_share = 0.1;
// One core copies about 10 GB a second. A task that reads a fifth of that does little else.
constexpr double copying_bytes_a_second = 2e9;
// From a value's set on one machine to the start of its reader on another, on a fast network.
constexpr double hop_seconds = 50e-6;

struct Measures {
  double workers;
  double machines;
  double run_seconds;
  double parallelism;
  double task_seconds;  // the mean
  double read_rate;     // bytes for each second in tasks
  double work;          // this and the rest are shares of the workers' time
  double network;
  double idle;
  double cpu;  // 0 if unknown
  double system;
};

// The workers were in tasks, which does not yet mean that the time was well spent.
std::string advice_for_busy(const Measures& job) {
  if (job.cpu > 1.3) {
    return fmt::format(
        "More machines would not cure this: {:.1f} cores were busy for each worker, so tasks run threads of "
        "their own. Try one thread for each library, and a worker for each core.",
        job.cpu);
  }
  if (job.system > job.work / 4) {
    return fmt::format(
        "More machines would not cure this: the kernel took {:.0f}% of the workers' time. Look for threads "
        "that tasks start, as a threaded BLAS does, and for large copies into fresh memory.",
        100 * job.system);
  }
  if (job.cpu > 0 && job.cpu < 0.6 * job.work) {
    return fmt::format(
        "More machines may not be what it needs: tasks had a core for only {:.0f}% of their time. They sleep "
        "or wait, or other programs share the cores.",
        100 * job.cpu / job.work);
  }
  if (job.read_rate > copying_bytes_a_second) {
    return fmt::format(
        "More machines may slow it: tasks read {:.1f} GB for each second of work, so they mostly move data. "
        "Pass buffers by reference, update them in place, or do more in each task.",
        job.read_rate / 1e9);
  }
  // With several machines, the network's cost has been measured.
  const double demand = job.read_rate * job.workers * crossing_share;
  if (job.machines == 1 && demand > link_bytes_a_second) {
    return fmt::format(
        "A second machine may slow it: if a tenth of what tasks read had to cross, that would be {:.1f} "
        "GB/s. "
        "Place tasks near their inputs first.",
        demand / 1e9);
  }
  const double stretch = 1 + hop_seconds / job.task_seconds;
  if (job.machines == 1 && job.parallelism < 2 * job.workers * stretch) {
    return fmt::format(
        "A second machine may slow it: tasks take {:.1f} us, so trips over a network could make the critical "
        "path as long as the run. Make them larger, or keep chains on one machine.",
        job.task_seconds * 1e6);
  }
  return fmt::format(
      "More machines would probably help: the workers were busy, and there is work for up to {:.0f}.",
      job.parallelism);
}

std::string advice_for(const Measures& job) {
  if (job.run_seconds < brief_seconds)
    return fmt::format("More machines would not help: the tasks took only {:.2f} s.", job.run_seconds);
  if (job.parallelism < 2 * job.workers) {
    return fmt::format(
        "More machines would {}: the critical path leaves work for {:.1f} workers, and it had {}.",
        job.parallelism < 1.1 * job.workers ? "not help" : "help little", job.parallelism, job.workers);
  }
  if (job.work >= busy_share) return advice_for_busy(job);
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

void judge_efficiency(Json& figures, const Usage& usage, double restored_work_seconds) {
  const double workers = figures.value("workers", 0.0);
  const double run = figures.value("run_seconds", 0.0);
  const double capacity = workers * run;
  if (capacity <= 0) return;
  // Short tasks are only sampled, so their sum may be a little over.
  const double work = std::min(capacity, figures.value("work_seconds", 0.0));
  const double network = std::min(capacity - work, figures.value("network_seconds", 0.0));
  const double idle = capacity - work - network;

  // The path runs through every attempt. If the work before the checkpoint is not known, its tasks tell.
  const double tasks = figures.value("tasks", 0.0);
  const double all_work =
      restored_work_seconds > 0
          ? restored_work_seconds + work
          : work * std::max(1.0, tasks) / std::max(1.0, tasks - figures.value("restored_tasks", 0.0));
  const double parallelism = std::max(1.0, all_work / std::max(1e-9, figures.value("path_seconds", 0.0)));
  const bool settled = run >= settling_seconds;
  const Measures measures{
      .workers = workers,
      .machines = figures.value("machines", 1.0),
      .run_seconds = run,
      .parallelism = parallelism,
      .task_seconds = all_work / std::max(1.0, tasks),
      .read_rate = figures.value("bytes_read", 0.0) / std::max(1e-9, work),
      .work = work / capacity,
      .network = network / capacity,
      .idle = idle / capacity,
      .cpu = settled ? (usage.cpu_seconds - usage.early_cpu_seconds) / capacity : 0,
      .system = settled ? (usage.system_seconds - usage.early_system_seconds) / capacity : 0};
  figures.update({{"work_seconds", all_work},
                  {"restored_work_seconds", all_work - work},
                  {"network_seconds", network},
                  {"idle_seconds", idle},
                  {"system_seconds", usage.system_seconds},
                  {"parallelism", parallelism},
                  {"advice", advice_for(measures)}});
}

}  // namespace troth::keeper
