// Starts the cache misses of work that is coming, so that they overlap.
//
// What a promise's next step touches was last written by another core, or long ago, and one miss costs as
// much as several tasks. So each function here makes a few passes over a batch, and each pass follows the
// pointers that the last one brought in. They take no lock, and nothing depends on what they read.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// A handle, as a message has it.
struct WireHandle {
  Address address;
  Locator locator;
};

// Each takes up to look_ahead_batch.
void prefetch_for_completions(const Domain& domain, std::span<const rma::Completion> completions);
void prefetch_for_sending(const Domain& domain, std::span<const Handle> handles);
void prefetch_for_arrival(const ThreadContext& context, std::span<const WireHandle> handles);
// For cells that may be about to be freed, and whose own lines are on their way.
void prefetch_for_freeing(const Domain& domain, std::span<Cell* const> cells);

}  // namespace troth::runtime
