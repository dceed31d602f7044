# Producers of small values and small tasks were not held back

**Found by** the models that built the budget, and by one that then looked for the same mistake elsewhere. Each of these ran out of 64 MiB, though a chain would have freed it all.

| Program | Cause | Fix |
|---|---|---|
| Tasks that return 3 KiB | Only allocations of 4 KiB or more taught the budget what a kind of task writes. | A value of 256 bytes or more does too. Such a kind asks for room once half of the budget is in use. |
| Tasks that make lists with `ready`, of links under 4 KiB | `ready` taught nothing, and nor did any value under 256 bytes. | It teaches. Smaller values count, with their cells, once a task has made 4 KiB of them. |
| Tasks that return a hundred buffers of 4,000 bytes | The value was too large to count as small, and its parts too small to ask. | Its small parts count. |
| A loop of `spawn<f>(sum, ready(x))` | A loop waited when its count of promises was a multiple of 1,024 at a spawn. Here that count was always odd. | The worker counts spawns alone. |
| Steps that each spawn their work and the next step | No one task spawned 1,024. | The count goes on across tasks, and applies to all while unfinished tasks flood the budget. |

Holding such steps before they start was the other design. Held tasks resume in order of spawning, which would unfold a wide recursion breadth first. Waiting in place keeps the order.

**Tests.** `Order.ProducersOfSmallValuesAreHeldBackToo`, and `TwoWorkers` in `tests/budget`.

`test_small_values` in `tests/restores` fills the budget to within one list of 3/4, and its last producer is now held until the job is quiet. Its gate polled from the start, so that never came.
The gate now starts when the job is full. Its sizes and bounds are unchanged.

**Cost.** An addition and a comparison for each value. A task that makes and drops many small values is taken for a producer, as one with large temporaries is.

**Left.** The last two need a second worker; see [one-worker-loop](one-worker-loop.md).
