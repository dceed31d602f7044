// What a domain's threads share about the world outside the job.
#pragma once

#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "runtime/domain/shared_vector.hpp"
#include "runtime/domain/task.hpp"

namespace troth::runtime {

// Where workers leave the tasks of emit and receive for the housekeeper; see task/letters.hpp.
struct Outbox {
  SpinLock lock;
  SharedVector<Task*> tasks;
  std::atomic<bool> has_tasks{false};
  std::atomic<std::uint32_t> last_serial{0};
  std::atomic<int> write_error{0};  // the errno of an envelope that the disk did not take
};

// Domain 0's; see driver/remotes.hpp.
struct DriverSide {
  SpinLock lock;
  SharedVector<Task*> new_names;
  std::atomic<bool> is_awaited{false};  // a get's value has not come
  // The job has been quiet, with nothing new from the desk, since the wave of this number; or 0.
  std::atomic<std::uint64_t> quiet_since{0};
  std::atomic<std::uint64_t> unset_since{
      0};                                // what that was before the desk last found a get's promise unset
  std::atomic<Cell*> insisted{nullptr};  // a get needs its copy, although no room can be made
  std::atomic<bool> is_idle{false};      // the job can do nothing until a call or a message comes
  bool is_being_judged = false;          // the job must stay quiet; this is the housekeeper's
};

// What a wave has found out for that desk.
struct DriverCensus {
  std::vector<Address> unset;    // of the results that it asked about
  std::uint64_t tasks = 0;       // all that are unfinished
  std::uint64_t in_transit = 0;  // tasks and values that have left one domain and not yet reached another
};

}  // namespace troth::runtime
