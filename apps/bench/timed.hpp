// Programs that give their time, and the two figures that no scheduler can beat.
#pragma once

#include <span>

#include "bench/benchmarks.hpp"

namespace bench {

// In seconds. The work and the chain count only what tasks declare, and nothing of the runtime.
struct Timing {
  double elapsed;
  double work;
  double chain;
};

std::string text_of(const Timing& timing);

struct TimedProgram {
  const char* name;
  troth::future<Timing> (*run)(const Settings&);
  const char* meaning;
};

std::span<const TimedProgram> timed_programs();

// Null if there is none of that name.
const TimedProgram* timed_program(const std::string& name);

}  // namespace bench
