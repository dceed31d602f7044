// The keeper's event loop. All control state belongs to its one thread, which never waits for a disk or a
// peer: such work runs on other threads and posts its outcome back.
//
// A keeper ends by exiting, so whatever lives as long as the keeper may be used from any thread it starts.
//
// loop.cpp has all of this that touches a real clock or thread, and sim_keeper links its own in its place.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "base/clock.hpp"
#include "control/files.hpp"

namespace troth::keeper {

using Action = std::function<void()>;

// Writes one line, with the time, to the keeper's log. Any thread may call it.
// It does not wait for the disk.
void log_line(const std::string& text);
// As such a line begins. Later times sort later.
[[nodiscard]] std::string log_time(std::int64_t unix_milliseconds);
// Waits a moment for those lines to be written, before the process exits.
void flush_log();

[[nodiscard]] Instant now();
[[nodiscard]] double unix_seconds();

// These run `work`, the second on a new thread, and log what it throws. While the system has no thread to
// give, the work waits, if a Loop runs.
void run_logged(const Action& work);
void in_background(Action work);
// Never for the loop's thread.
void sleep_for(Duration time);

// A condition variable that follows now().
class Condition {
 public:
  void notify_all();
  // It may return sooner, for no reason.
  void wait_until(std::unique_lock<std::mutex>& lock, Instant deadline);
  void wait_for(std::unique_lock<std::mutex>& lock, Duration longest, const std::function<bool()>& holds) {
    for (const Instant deadline = now() + longest; !holds() && now() < deadline;) wait_until(lock, deadline);
  }

 private:
  std::condition_variable real_;
};

class Loop {
 public:
  Loop();
  ~Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  Loop(Loop&&) = delete;
  Loop& operator=(Loop&&) = delete;

  // Returns after stop() or SIGINT. The first SIGTERM calls `on_notice`.
  void run(Action on_notice = [] {});
  void stop();
  void post(Action action);
  void after(Duration delay, Action action);

  // Calls `on_ready` whenever `descriptor` can be read, until it returns false. The loop keeps it open.
  void watch(Descriptor descriptor, std::function<bool(int)> on_ready);

  // For other threads: runs `action` on the loop, and returns or throws what it does.
  template <typename Function>
  auto ask(Function action) {
    auto task = std::make_shared<std::packaged_task<decltype(action())()>>(std::move(action));
    auto result = task->get_future();
    post([task] { (*task)(); });
    return result.get();
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Runs an action soon and once, however often it is asked for meanwhile. For the loop's thread only.
class Deferred {
 public:
  Deferred(Loop& loop, Action action)
      : loop_(loop), state_(std::make_shared<State>(State{std::move(action)})) {}
  void request(Duration delay = {});

 private:
  struct State {
    Action action;
    bool pending = false;
  };
  Loop& loop_;
  std::shared_ptr<State> state_;
};

// One thread, started by the first action, that runs them in order. Those that have not begun when it is
// destroyed never do.
class SerialQueue {
 public:
  SerialQueue();
  ~SerialQueue();
  SerialQueue(const SerialQueue&) = delete;
  SerialQueue& operator=(const SerialQueue&) = delete;
  SerialQueue(SerialQueue&&) = delete;
  SerialQueue& operator=(SerialQueue&&) = delete;

  void post(Action action);

 private:
  struct Queue {
    std::mutex mutex;
    std::condition_variable changed;
    std::deque<Action> actions;
    bool closed = false;
  };
  void start();

  std::shared_ptr<Queue> queue_;
  bool started_ = false;  // guarded by the queue's mutex
};

// Lets other threads call back into an object of the loop's that may be gone by then.
class Lifetime {
 public:
  explicit Lifetime(Loop& loop) : loop_(loop) {}

  // Returns a function for any thread, which runs `callback` on the loop if this object still exists.
  template <typename Callback>
  [[nodiscard]] auto bind(Callback callback) const {
    return [&loop = loop_, alive = std::weak_ptr(token_), callback](auto... values) {
      loop.post([=] {
        if (!alive.expired()) callback(values...);
      });
    };
  }

  // Runs `work` on a new thread. Exactly one of the others follows, as if bound: `then` with its value, or
  // `otherwise` with the text of its error.
  template <typename Work, typename Then, typename Otherwise>
  void offload(Work work, Then then, Otherwise otherwise) const {
    in_background(
        [work = std::move(work), succeed = bind(std::move(then)), fail = bind(std::move(otherwise))] {
          try {
            succeed(work());
          } catch (const std::exception& error) {
            fail(std::string(error.what()));
          }
        });
  }

 private:
  Loop& loop_;
  std::shared_ptr<int> token_ = std::make_shared<int>();
};

}  // namespace troth::keeper
