// What a domain's threads share about the world outside the job.
#pragma once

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
  std::atomic<Instant> awaited_since{};  // of the oldest get whose value has not come, if there is one
  std::atomic<Cell*> insisted{nullptr};  // a get needs its copy, although no room can be made
  std::atomic<bool> is_idle{false};      // the job can do nothing until a call or a message comes
  bool is_being_judged = false;          // the job must stay quiet; this is the housekeeper's
};

}  // namespace troth::runtime
