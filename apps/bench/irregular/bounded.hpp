// Irregular programs that know the least time that they could take. That bound counts only the work that they
// declare, so every copy, message and idle moment shows in the figure.
#pragma once

#include "bench/irregular/irregular.hpp"

namespace bench {

// What a sequential version finds.
struct Reckoning {
  Word answer = 0;
  double parallel_us = 0;
  double serial_us = 0;  // beside which nothing else can run
};

template <auto Run, Reckoning (*Reckon)(const Settings&)>
troth::task<double> times_its_bound(Settings settings) {
  if (settings.quick) settings.work_seconds = std::min(settings.work_seconds, 0.3);
  const double start = now_us();
  const Word answer = co_await troth::spawn<Run>(settings);
  const double elapsed_us = now_us() - start;
  const Reckoning expected = co_await troth::spawn<Reckon>(settings);
  check(answer == expected.answer, "the program's result");
  co_return elapsed_us / (expected.parallel_us / settings.workers + expected.serial_us);
}

}  // namespace bench
