// How a worker's running segment began, and what it has done since. From that the housekeeper can save the
// segment, so that a cut need not wait for it.
//
// A segment that was saved after some of its effects *repeats* them after a restore: it is given the same
// promises, and the effects are only compared. So nothing happens twice, and two runs are never mixed.
#pragma once

#include "base/biased_lock.hpp"
#include "runtime/domain/task.hpp"

namespace troth::runtime {

struct Bookmark {
  // A handle of the arguments. As in a history, it keeps nothing alive: what one run drops, the next will.
  struct Given {
    Address address;
    const Origin* origin;  // of a promise that is still to be set
    bool is_empty;
  };
  // Checkpoints have this, followed by the facts.
  struct Deeds {
    std::uint64_t effects = 0;  // spawns, sets and ready values
    std::uint32_t made = 0;
    std::uint32_t facts = 0;
    std::uint64_t effects_hash = 0;  // these two are as in History
    std::uint64_t buffers_hash = 0;
  };
  // A history before the value that its coroutine has resumed with.
  struct Resumption {
    std::size_t events;
    std::size_t blocks;
    std::uint64_t effects_hash;
    std::uint64_t buffers_hash;
    std::uint64_t taken_bytes;
  };

  std::atomic<std::uint32_t> steps{0};  // segments and effects
  std::atomic<bool> was_missed{false};  // a cut has had to wait

  // It guards the rest, and the worker's epoch. The worker lets go of it only to run the program's code, and
  // only while the segment can be saved.
  BiasedLock lock;
  bool is_resumed = false;  // or else it is the first of its task
  Task* task = nullptr;
  Deeds done;  // up to its last effect
  SharedVector<Given> handles;
  SharedVector<Slice> buffers;  // of the arguments, each with a reference
  SharedVector<Address> made;
  SharedVector<Fact> facts;
  SharedVector<Origin> origins;  // copies for `handles`, from the first effect on
  Resumption resumption;
};

}  // namespace troth::runtime
