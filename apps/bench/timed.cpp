#include "bench/timed.hpp"

#include <fmt/core.h>

namespace bench {

troth::future<Timing> uts(const Settings& settings);
troth::future<Timing> task_bench(const Settings& settings);

std::span<const TimedProgram> timed_programs() {
  static const std::vector<TimedProgram> programs = {
      {"uts", uts, "Unbalanced Tree Search of a --tree"},
      {"task-bench", task_bench, "A --pattern of Task Bench, spawned by one loop"},
  };
  return programs;
}

const TimedProgram* timed_program(const std::string& name) {
  for (const TimedProgram& program : timed_programs()) {
    if (name == program.name) return &program;
  }
  return nullptr;
}

std::string text_of(const Timing& timing) {
  return fmt::format("seconds {:.6f}\nwork {:.6f}\nchain {:.6f}", timing.elapsed, timing.work, timing.chain);
}

}  // namespace bench
