// Asks for values before their readers exist, so that those spare a round trip.
//
// A task that spawns, and has to wait, often holds futures that its children will read. So do its inputs, and
// the values that a coroutine awaits. A future's *route* is a hash of that task's kind and depth, of the
// future's position, and of the position of the value that it lies in, if any. Each domain counts how often
// the futures of a route go on to be read there, and asks at once for those that usually are.
//
// An attach cannot be taken back, and keeps its promise alive until it is set. So nothing is guessed once a
// handle may be all that keeps droppable work needed. Nor is it in a program that calls prefetch(), which
// knows better. See journal/placement/foresight.md.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// For a guess, or for a program's hint. The copy stays while the domain has a handle, and then in its cache.
void fetch_ahead(Dataflow& flow, Cell& cell, std::int64_t priority);
// A task that runs again may hold a promise that its first run had let go of, which will never be set again.
inline bool may_come(const Domain& domain, const Cell& cell) {
  return cell.address.creator >> 16 == domain.attempt.number || cell.is_set();
}

// Whether the rest need be called. On a quick network the packets cost what the trips would save.
inline bool foresees(const Domain& domain) {
  return domain.uplink.slow.load(relaxed) && !domain.must_not_guess.load(relaxed);
}
// The task is about to wait for its inputs.
[[gnu::noinline]] void foresee_for(Dataflow& flow, Task& task);
// The coroutine is about to be given what it awaited.
[[gnu::noinline]] void foresee_after_await(Dataflow& flow, const Task& task, Parcel& value);
// The cell has just been given its value.
[[gnu::noinline]] void foresee_within(Dataflow& flow, const Cell& cell, Parcel& value);

}  // namespace troth::runtime
