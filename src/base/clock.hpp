// Time, passed in so that the simulator can supply its own.
#pragma once

#include <chrono>
#include <thread>

namespace troth {

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual Instant now() const = 0;
  // Blocks the calling thread.
  virtual void sleep(Duration time) const { std::this_thread::sleep_for(time); }
};

class SteadyClock final : public Clock {
 public:
  [[nodiscard]] Instant now() const override { return std::chrono::steady_clock::now(); }
};

}  // namespace troth
