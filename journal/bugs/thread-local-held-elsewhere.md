# A coroutine moved though it held a thread's variable

**Partly open. Found by** a model testing the core: 2 to 77 of 2,000 sums were wrong on four workers, with no fault.

- **Cause.** Only the frame that had just run was searched for the address. A helper can store it in its caller's frame, and any frame in a heap object.
- **Fix.** At each await the nearest 32 callers and the root are searched too. To search all would make a deep recursion quadratic, so a helper can still hide an address in a frame between those.
- **Wrong first.** A coroutine with over 32 frames kept its worker unsearched. A reviewing model showed twelve such running one after another: `Order.ACoroutineThatAwaitedDeepInItsHelpersMayChangeWorkers`.
- **Tests.** `await_holding_0`, `_3` and `_100`. Their first form passed without the fix, since a coroutine that awaits its own child seldom moves.

## Still open: an address that only the heap holds

The heap cannot be searched, since a word in a frame does not say whether it is a pointer or how large its object is. The test is `tests/open/test_thread_locals.py`.

Keeping every coroutine on its worker was built: one line, in which `step_frames` always reports such an address. The budget's tests passed. But a loop that sets 1,000 promises of 1 MiB for waiting coroutines then ran out of a
64 MiB budget in 3 runs of 3, and otherwise in none, because some readers were bound to the loop's own worker. That breaks plain programs which have no `thread_local`, so it was not kept.
