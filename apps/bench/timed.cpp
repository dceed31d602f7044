#include "bench/timed.hpp"

#include <fmt/core.h>

namespace bench {

using Start = troth::future<Timing>(const Settings&);

// Each large program has a namespace, so that all can be compiled in a few batches.
// clang-format off
Start uts, task_bench;
namespace alignment { Start start; }
namespace radiation { Start start; }
namespace endgames { Start start; }
namespace joins { Start start; }
namespace traffic { Start start; }
namespace rivers { Start start; }
namespace fronts { Start start; }
namespace cholesky { Start start; }
namespace catalogue { Start start; }
namespace treaps { Start start; }
namespace clustering { Start start; }
namespace particles { Start start; }
// clang-format on

std::span<const TimedProgram> timed_programs() {
  static const std::vector<TimedProgram> programs = {
      {"uts", uts, "Unbalanced Tree Search of a --tree"},
      {"task-bench", task_bench, "A --pattern of Task Bench, spawned by one loop"},
      {"alignment", alignment::start, "One long wavefront"},
      {"radiation", radiation::start, "Wavefronts through a long box"},
      {"endgames", endgames::start, "A lopsided search over shared tables"},
      {"joins", joins::start, "A backtracking join over shared tables"},
      {"traffic", traffic::start, "Coroutines that trade streams, and split and merge"},
      {"rivers", rivers::start, "Streams of tasks that split and merge"},
      {"fronts", fronts::start, "A multifrontal factorisation"},
      {"cholesky", cholesky::start, "A sparse factorisation, spawned by one loop"},
      {"catalogue", catalogue::start, "Updates pipelined down a tree, in tasks of 2 us"},
      {"treaps", treaps::start, "Pipelined unions of treaps, in tasks of 2 us"},
      {"clustering", clustering::start, "A driver's rounds over lasting shards"},
      {"particles", particles::start, "A driver's rounds of very different widths"},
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
