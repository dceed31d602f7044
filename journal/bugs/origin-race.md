# Two replays could describe one promise at once

**Found by** a model that read the code of recovery.

**Cause.** A coroutine that made a promise, and one that was given it, are replayed on different workers. Each found the promise without an `Origin`, and stored one with plain writes. One was leaked, and a reader had no order with the other's contents. No result depends on an origin, but error messages do.

**Fix.** The origin is stored under the cell's lock, and whoever comes second frees its own. The promise's holder is stored atomically. A compare-and-swap was tried first, but ThreadSanitizer counts one that fails as a write, so every reader would have had to be atomic.

**Test.** `test_two_replays_meet_the_same_promises`, under ThreadSanitizer. A test on the simulator passed without the fix, whatever its preemption.

**Cost.** One uncontended lock for each `troth::promise`.
