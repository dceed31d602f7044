#pragma once

#include <algorithm>

#include "base/clock.hpp"

namespace troth {

// At most ten years, so that a sum of a few cannot overflow.
[[nodiscard]] inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, 3e8)));
}

}  // namespace troth
