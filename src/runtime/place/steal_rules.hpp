// The constants of stealing. The simulators can change them; see
// journal/placement/stealing-by-finish-time.md.
#pragma once

#include <cstdint>

namespace troth::runtime {

struct StealRules {
  // A move takes this many round trips, from the offer until the result is back.
  double trips = 2;
  // A task's work must be this many times the CPU that its move takes at each end.
  double least_gain = 2;
  // A task that may spawn is expected to wait for this many times its age again,
  double trust_in_age = 1;
  // and a machine to stay busy for this many times as long as it has been.
  double trust_in_load = 2;
  // A task that has a place counts as this many times its age, and does not go until that is a move's time.
  double placed_age = 0.25;
  // A machine asks for more once it has fewer tasks queued than this for each worker.
  double low_water = 1;
  // That a machine or its link is slow is believed for this many times as long as it took to learn.
  double memory = 16;
  // The yardstick: an idle machine asks any other, and gets half of each queue. It is off since it loses on
  // most programs. Turn it on to see whether estimates do harm to a new one.
  bool plain = false;
};

}  // namespace troth::runtime
