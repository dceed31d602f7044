#include "keeper/machine/starvation.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <cmath>
#include <thread>

#include "control/files.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::duration<double> watch_time{0.5};
constexpr double starved_share = 0.1;  // of a core
constexpr unsigned harmless_workers_a_core = 4;
constexpr double weight_of_a_nice_step = 1.25;

// The seconds that each runnable thread has had.
std::map<fs::path, double> runnable_threads(const std::vector<int>& pids) {
  std::map<fs::path, double> threads;
  for (const int pid : pids) {
    for (const fs::path& thread : list_folder(fmt::format("/proc/{}/task", pid))) {
      if (read_text(thread / "stat").value_or("").find(") R ") != std::string::npos)
        threads[thread] = std::strtod(read_text(thread / "schedstat").value_or("").c_str(), nullptr) * 1e-9;
    }
  }
  return threads;
}

}  // namespace

bool is_any_starved(const std::vector<int>& pids) {
  const auto before = runnable_threads(pids);
  if (before.empty()) return false;
  std::this_thread::sleep_for(watch_time);
  return std::ranges::any_of(runnable_threads(pids), [&](const auto& each) {
    const auto& [thread, seconds] = each;
    return before.contains(thread) && seconds - before.at(thread) < starved_share * watch_time.count();
  });
}

void share_cores(int leader, unsigned workers, unsigned cores) {
  if (workers <= harmless_workers_a_core * cores) return;
  const double steps = std::log(static_cast<double>(workers) / cores) / std::log(weight_of_a_nice_step);
  ::setpriority(PRIO_PGRP, static_cast<id_t>(leader),
                ::getpriority(PRIO_PROCESS, 0) + static_cast<int>(steps));
}

}  // namespace troth::keeper
