#pragma once

#include <vector>

#include "base/clock.hpp"

namespace troth::keeper {

// The seconds that an attempt may expect between losses, or 0. The cluster lost machines at `losses`, oldest
// first, and the attempt has `share` of its machines. Those that went together count once, and one loss alone
// shows no rate.
[[nodiscard]] inline double seconds_between(const std::vector<Duration>& losses, Duration now, double share) {
  constexpr unsigned counted_gaps = 3;
  constexpr std::chrono::milliseconds together{400};
  if (losses.empty()) return 0;
  unsigned gaps = 0;
  Duration since = losses.back();
  for (auto loss = losses.rbegin(); loss != losses.rend() && gaps < counted_gaps; ++loss) {
    if (*loss > since - together) continue;
    since = *loss;
    ++gaps;
  }
  return gaps == 0 ? 0 : std::chrono::duration<double>(now - since).count() / gaps / share;
}

}  // namespace troth::keeper
