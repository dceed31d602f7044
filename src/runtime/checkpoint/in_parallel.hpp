#pragma once

#include "runtime/job/host.hpp"

namespace troth::runtime {

// As Host::in_parallel, for work that may throw. It throws the first exception, once every thread has
// stopped.
inline void in_parallel(Host& host, std::size_t count, const std::function<void(std::size_t)>& work) {
  std::atomic<bool> stopped{false};
  std::exception_ptr problem;
  host.in_parallel(count, [&](std::size_t index) {
    try {
      if (!stopped.load()) work(index);
    } catch (...) {
      if (!stopped.exchange(true)) problem = std::current_exception();
    }
  });
  if (problem) std::rethrow_exception(problem);
}

}  // namespace troth::runtime
