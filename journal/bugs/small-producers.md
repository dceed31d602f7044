# Producers of small values and small tasks were not held back

**Found by** the models that built the budget, and by one that then looked for the same mistake elsewhere. Each of these ran out of 64 MiB, though a chain would have freed it all.

| Program | Cause | Fix |
|---|---|---|
| Tasks that return 3 KiB | Only allocations of 4 KiB or more taught the budget what a kind of task writes. | A value of 256 bytes or more does too. Such a kind asks for room once half of the budget is in use. |
| Tasks that make lists with `ready`, of links under 4 KiB | `ready` taught nothing. | It teaches, from 256 bytes. |
| Tasks that return a hundred buffers of 4,000 bytes | The value was too large to count as small, and its parts too small to ask. | Its small parts count. |
| A loop of `spawn<f>(sum, ready(x))` | A loop waited when its count of promises was a multiple of 1,024 at a spawn. Here that count was always odd. | The worker counts spawns alone. |

**Undone.** Steps that each spawn their work and the next step also run out of memory, since no one task spawns 1,024. For a while any task waited at its worker's 1,024th spawn if unfinished tasks flooded the budget.
A model that reviewed it hung tasks that spawn under a `std::shared_mutex` with it, in a job that had ended before. Holding steps before they start would unfold a wide recursion breadth first, since held tasks resume in order of spawning.
Pausing the worker between two tasks has not been tried.

**Tests.** `Order.ProducersOfSmallValuesAreHeldBackToo`, and `TwoWorkers` in `tests/budget`.

**Also undone.** Values under 256 bytes counted too for a while, with their cells. That stalled `test_small_values` in `tests/restores`, which fills the budget to about 3/4 while another task polls, so that the job is never quiet.
Letting the small parts pass that level did not cure it, and why not was not found. The test for such values is in `tests/open/test_memory.py`.

**Cost.** A comparison for each value. A task that makes and drops many small values is taken for a producer, as one with large temporaries is.

**Left.** Those steps are in `tests/open/test_memory.py`. A loop needs a second worker; see [one-worker-loop](one-worker-loop.md).
Past that level, producers wait for a quiet job, and so for ever beside a task that polls for what they lead to. That was always so for large values, and is now so for those from 256 bytes. The test is in `tests/open/test_memory.py`.
