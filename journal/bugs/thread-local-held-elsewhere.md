# A coroutine moved though it held a thread's variable

**Found by** a model testing the core: 2 to 77 of 2,000 sums were wrong on four workers, with no fault.

- **Cause.** Only the frame that had just run was searched for the address. A helper can store it in its caller's frame, and any frame in a heap object.
- **Wrong first.** A coroutine with over 32 frames kept its worker unsearched, and twelve such ran one after another. Then the nearest 32 callers and the root were searched. That still missed the frames between
  those, and the heap, since a word in a frame does not say whether it is a pointer or how large its object is.
- **Put off once.** Keeping every coroutine on its worker was one line. But a loop that sets 1,000 promises of 1 MiB for waiting coroutines then ran out of a 64 MiB budget in 3 runs of 3, so it was not kept.
- **Fix.** [A coroutine keeps its worker](../tasks/coroutines-keep-their-worker.md) after all, and nothing is searched.
- **Tests.** `await_staying_*`. Their first form passed without a fix, since a coroutine that awaits its own child seldom moves.
