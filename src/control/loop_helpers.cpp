// The part of loop.hpp that is the same in a simulation.
#include <fmt/chrono.h>

#include "control/loop.hpp"

namespace troth::keeper {

std::string log_time(std::int64_t unix_milliseconds) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(unix_milliseconds / 1000), unix_milliseconds % 1000);
}

void run_logged(const Action& work) {
  try {
    work();
  } catch (const std::exception& error) {
    log_line(error.what());
  }
}

void Deferred::request(Duration delay) {
  if (std::exchange(state_->pending, true)) return;
  const Action run = [weak = std::weak_ptr(state_)] {
    if (const auto state = weak.lock()) {
      state->pending = false;
      state->action();
    }
  };
  if (delay == Duration()) return loop_.post(run);
  loop_.after(delay, run);
}

SerialQueue::SerialQueue() : queue_(std::make_shared<Queue>()) {}

void SerialQueue::start() {
  in_background([queue = queue_] {
    for (;;) {
      std::unique_lock lock(queue->mutex);
      queue->changed.wait(lock, [&] { return queue->closed || !queue->actions.empty(); });
      if (queue->closed) return;
      const Action action = std::move(queue->actions.front());
      queue->actions.pop_front();
      lock.unlock();
      run_logged(action);
    }
  });
}

SerialQueue::~SerialQueue() {
  const std::lock_guard lock(queue_->mutex);
  queue_->closed = true;
  queue_->changed.notify_one();
}

void SerialQueue::post(Action action) {
  const std::lock_guard lock(queue_->mutex);
  if (!started_) start();
  started_ = true;
  queue_->actions.push_back(std::move(action));
  queue_->changed.notify_one();
}

}  // namespace troth::keeper
