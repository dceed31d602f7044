// An action that a thread repeats for as long as this object lives.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "base/clock.hpp"

namespace troth::cli {

class Repeater {
 public:
  // `action` must not throw.
  Repeater(Duration interval, std::function<void()> action)
      : thread_([interval, action = std::move(action)](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any nap;
          while (!nap.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) action();
        }) {}

 private:
  std::jthread thread_;
};

}  // namespace troth::cli
