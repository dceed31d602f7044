// A task may overwrite or free a value that it is the last to read, unless a cut has yet to save that value.
// Then it needs more memory than it would without checkpoints. If there is none, it waits for the cut.
#pragma once

#include "runtime/task/bookmarker.hpp"

namespace troth::runtime {

inline bool lacks_room(const Budget& budget, std::size_t bytes) {
  return bytes >= Budget::notable_bytes && budget.firm() + budget.reserved() + bytes > budget.limit();
}

// Calls `take`, which may spoil the bookmark, until it returns true or no cut can be why it does not.
template <class Take>
void outwait_cut(Dataflow& worker, const Bookmarker& bookmarker, const Take& take) {
  constexpr std::chrono::microseconds nap{200};
  // The drain may be waiting for a task that waits for this one.
  constexpr std::chrono::seconds longest_drain{2};

  Domain& domain = worker.domain();
  Cut& cut = domain.cut;
  for (const Instant since = domain.clock.now();; domain.clock.sleep(nap)) {
    if (domain.has_failed() || domain.uplink.sealed.load()) return void(take());
    const Epoch epoch = cut.epoch.load();
    const bool keeps = cut.keeps_memory.load() && epoch > cut.keep_through.load();
    const bool is_awaited = keeps && worker.thread().epoch.load() < epoch;
    const bool will_be_passed = is_awaited && bookmarker.is_savable();
    if (!will_be_passed && (take() || (!keeps && cut.epoch.load() == epoch))) return;
    const bool is_hopeless = (is_awaited && !will_be_passed) || domain.clock.now() - since > longest_drain;
    // A cut that has drained takes no notice.
    if (keeps && is_hopeless && !cut.unaffordable.exchange(true)) domain.signals.wake_agent();
  }
}

}  // namespace troth::runtime
