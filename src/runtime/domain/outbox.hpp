// Where workers leave the tasks of emit and receive for the housekeeper; see task/letters.hpp.
#pragma once

#include "base/spin_lock.hpp"
#include "runtime/domain/shared_vector.hpp"
#include "runtime/domain/task.hpp"

namespace troth::runtime {

struct Outbox {
  SpinLock lock;
  SharedVector<Task*> tasks;
  std::atomic<bool> has_tasks{false};
  std::atomic<std::uint32_t> last_serial{0};
  std::atomic<int> write_error{0};  // the errno of an envelope that the disk did not take
};

}  // namespace troth::runtime
