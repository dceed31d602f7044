// Work on a thread of its own that nobody need join, so that a job which fails leaks none that has ended.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <thread>
#include <utility>

#include "runtime/domain/thread_sight.hpp"
#include "runtime/node/starting.hpp"

namespace troth::runtime {

class BackgroundWork {
 public:
  BackgroundWork() = default;
  ~BackgroundWork() { wait(); }
  BackgroundWork(const BackgroundWork&) = delete;
  BackgroundWork& operator=(const BackgroundWork&) = delete;

  // It begins when the last has ended.
  void start(std::function<void()> work) {
    const auto turn = std::make_shared<Turn>(Turn{std::move(work)});
    turn->before = std::exchange(ended_, turn->ends.get_future());
    const auto take_turn = [turn] {
      name_runtime_thread();
      if (turn->before.valid()) turn->before.wait();
      std::exchange(turn->work, {})();
      turn->ends.set_value();
    };
    start_patiently([&] { std::thread(take_turn).detach(); });
  }

  void wait() const {
    if (ended_.valid()) ended_.wait();
  }

 private:
  struct Turn {
    std::function<void()> work;
    std::future<void> before{};
    std::promise<void> ends{};
  };

  std::future<void> ended_;
};

}  // namespace troth::runtime
