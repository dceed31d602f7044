// Sends weight home. A release is two atomics on its window, and one chain carries several, with one notice
// that lists them. Those of tiny values gather in their thread first, since little memory waits for them.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// While it lives, its thread frees what an earlier release has let go of. Each link of a dead chain keeps the
// next, so the waits that serve a single release would add up. They stop as the *depth* grows, which a
// release takes to its home.
class Cascade {
 public:
  static constexpr std::uint32_t depth_after_lingering = 2;

  Cascade(ThreadContext& context, std::uint32_t depth);
  ~Cascade();
  Cascade(const Cascade&) = delete;
  Cascade& operator=(const Cascade&) = delete;

 private:
  ThreadContext& context_;
};

// One thread's view of its domain's Links, which costs nothing to make.
class Releases {
 public:
  explicit Releases(ThreadContext& context) : context_(context), links_(context.domain().links) {}

  // Requires: all have one home.
  void post(std::span<const Release> releases);
  // The same, once this thread has more or post_all_owed() is called.
  void owe(const Release& release);
  void post_all_owed();
  [[nodiscard]] rma::Delivery delivery() const;

 private:
  // Lets go of `hold`.
  void post_owed(OwedReleases& owed, std::unique_lock<SpinLock>& hold);

  ThreadContext& context_;
  Links& links_;
};

}  // namespace troth::runtime
