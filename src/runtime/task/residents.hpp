// The coroutines that have started on one worker, and will resume only there.
//
// A coroutine that suspends at once costs its worker nothing, so stealing alone would let one worker start a
// whole loop of them, and then do all their work. So a worker deals such starts to those that have fewer.
// It also deals a long task to an idle worker that has fewer, since its own would all wait for that task.
// journal/tasks/coroutines-keep-their-worker.md has the alternatives.
#pragma once

#include <array>
#include <optional>

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

class Residents {
 public:
  Residents(ThreadContext& context, std::uint32_t thread)
      : context_(context), thread_(thread), count_(context.domain().scheduler.threads()[thread].residents) {}

  // `parent` is the name of the task that spawned it.
  void add(Coroutine& coroutine, std::uint64_t parent) {
    coroutine.worker = thread_;
    coroutine.parent = parent;
    coroutine.began_at = now();
    coroutine.older = std::exchange(newest_, &coroutine);
    if (coroutine.older != nullptr) coroutine.older->newer = &coroutine;
    count_.add(1);
  }
  void remove(Coroutine& coroutine, std::uint32_t kind) {
    if (now() - coroutine.began_at < brief_microseconds) was_brief_at(kind) = now();
    (coroutine.newer != nullptr ? coroutine.newer->older : newest_) = coroutine.older;
    if (coroutine.older != nullptr) coroutine.older->newer = coroutine.newer;
    count_.add(-1);
    fair_share_ = std::min(fair_share_, count_.get());
  }

  // Returns true if it has given the task, which has not started, to another worker.
  bool deal(Task& task, bool is_coroutine) {
    if (newest_ == nullptr || task.reserved_bytes != 0) return false;
    if (is_coroutine && task.spec.keeps_worker() && has_a_peer(task) && deal_to_emptiest(task)) return true;
    // A kind that has not been timed has 0.
    const std::uint32_t usual =
        context_.domain().kinds[task.spec.kind].nanoseconds.load(std::memory_order_relaxed);
    return usual - 1 >= long_nanoseconds && deal_to_idle(task);
  }

 private:
  // Waking a worker costs little beside this.
  static constexpr std::uint32_t long_nanoseconds = 1'000'000;
  // A kind that has just ended this soon is left to stealing, which keeps those that talk on one core.
  static constexpr std::uint32_t brief_microseconds = 500;
  static constexpr std::uint32_t trusted_microseconds = 10'000;

  [[nodiscard]] std::uint32_t now() const {
    return context_.domain().microseconds.load(std::memory_order_relaxed);
  }
  std::optional<std::uint32_t>& was_brief_at(std::uint32_t kind) {
    return brief_at_[kind % brief_at_.size()];
  }
  // Its ancestors do not count, or a recursion would change workers at each level.
  [[nodiscard]] bool has_a_peer(const Task& task) const {
    return count_.get() > fair_share_ && (newest_->parent == task.arguments->maker || newest_->children == 0);
  }
  [[gnu::noinline]] bool deal_to_emptiest(Task& task);
  [[gnu::noinline]] bool deal_to_idle(Task& task);

  ThreadContext& context_;
  const std::uint32_t thread_;
  OwnCount& count_;
  Coroutine* newest_ = nullptr;
  std::int64_t fair_share_ = 0;  // up to this many, it need not look at the others
  std::array<std::optional<std::uint32_t>, 64> brief_at_{};
};

}  // namespace troth::runtime
