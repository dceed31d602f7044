#include "control/thread_group.hpp"

#include <pthread.h>

#include <thread>

namespace troth::keeper {
namespace {

constexpr std::chrono::seconds longest_thread_rest{3};  // an idle keeper's calls come more often than that
constexpr std::size_t most_resting_threads = 16;
// Until a thread ends, malloc keeps small blocks for it, and each of those keeps a page.
constexpr int most_turns = 16;

struct RestingThread {
  Action work;
  std::condition_variable given;
};

struct RestingThreads {
  std::mutex mutex;
  std::vector<RestingThread*> threads;  // the latest is used first, so that those in excess end
};

// Never destroyed, since its threads are detached. A forked child has none of them.
RestingThreads& resting_threads() {
  static auto* const all = [] {
    ::pthread_atfork(nullptr, nullptr, [] { std::construct_at(&resting_threads()); });
    return new RestingThreads;
  }();
  return *all;
}

void work_and_rest(Action first) {
  RestingThreads& all = resting_threads();
  int turns = 0;
  for (RestingThread self{std::exchange(first, nullptr)}; self.work;) {
    run_logged(std::exchange(self.work, nullptr));
    std::unique_lock lock(all.mutex);
    if (++turns == most_turns || all.threads.size() == most_resting_threads) return;
    all.threads.push_back(&self);
    self.given.wait_for(lock, longest_thread_rest, [&] { return self.work != nullptr; });
    std::erase(all.threads, &self);
  }
}

}  // namespace

bool give_to_thread(Action& work) {
  RestingThreads& all = resting_threads();
  if (const std::lock_guard lock(all.mutex); !all.threads.empty()) {
    all.threads.back()->work = std::exchange(work, nullptr);
    all.threads.back()->given.notify_one();
    all.threads.pop_back();
    return true;
  }
  const auto kept = std::make_shared<Action>(std::exchange(work, nullptr));
  try {
    std::thread([kept] { work_and_rest(std::exchange(*kept, nullptr)); }).detach();
    return true;
  } catch (const std::system_error&) {
    work = std::move(*kept);
    return false;
  }
}

bool ThreadGroup::start(Action work) {
  Action counted = [this, work = std::move(work)]() mutable {
    run_logged(std::exchange(work, nullptr));
    const std::lock_guard lock(mutex_);
    if (--running_ == 0) ended_.notify_all();
  };
  const std::lock_guard lock(mutex_);
  if (closed_ || !give_to_thread(counted)) return false;
  ++running_;
  return true;
}

std::size_t ThreadGroup::running() {
  const std::lock_guard lock(mutex_);
  return running_;
}

void ThreadGroup::close() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  ended_.wait(lock, [this] { return running_ == 0; });
}

}  // namespace troth::keeper
