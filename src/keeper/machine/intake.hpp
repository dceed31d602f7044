// The door through which copies of files and checkpoints come to a machine. One that leaves closes it before
// it says what it has for the last time, so that nothing lands on it uncounted. For any thread.
#pragma once

#include <atomic>
#include <memory>

#include "control/connection.hpp"

namespace troth::keeper {

class Intake {
 public:
  // The copy is arriving for as long as the result lives. Throws Refusal once the door is closed.
  [[nodiscard]] std::shared_ptr<void> admit() {
    // It counts before it looks, so close() cannot miss one that passes.
    ++arriving_;
    std::shared_ptr<void> arrival(nullptr, [this](void*) { --arriving_; });
    if (is_closed_) throw Refusal("this machine is leaving");
    return arrival;
  }

  // For good. Returns whether the last copy has arrived.
  [[nodiscard]] bool close() {
    is_closed_ = true;
    return arriving_ == 0;
  }

 private:
  std::atomic<unsigned> arriving_ = 0;
  std::atomic<bool> is_closed_ = false;
};

}  // namespace troth::keeper
