# Producers of small values and small tasks were not held back

**Found by** the models that built the budget, and by one that then looked for the same mistake elsewhere. Each of these ran out of 64 MiB, though a chain would have freed it all.

| Program | Cause | Fix |
|---|---|---|
| Tasks that return 3 KiB | Only allocations of 4 KiB or more taught the budget what a kind of task writes. | A value of 256 bytes or more does too. Such a kind asks for room once half of the budget is in use. |
| Tasks that make lists with `ready`, of links under 4 KiB | `ready` taught nothing. | It teaches, from 256 bytes. |
| Tasks that return a hundred buffers of 4,000 bytes | The value was too large to count as small, and its parts too small to ask. | Its small parts count. |
| A loop of `spawn<f>(sum, ready(x))` | A loop waited when its count of promises was a multiple of 1,024 at a spawn. Here that count was always odd. | The worker counts spawns alone. |
| Tasks that make thousands of values under 256 bytes | Those taught nothing. | They count, with their cells, 4 KiB at a time and up to a 16th of the budget. |
| Steps that each spawn their work and the next step | No one task spawns 1,024. | If a worker's 1,024th spawn finds the budget flooded with tasks, the next tasks of that function wait before they start. |

**Undone.** For a while the step itself waited, at that spawn. A model that reviewed it hung tasks that spawn under a `std::shared_mutex` so. A task that has not started holds no lock.
They are held only once the flood has grown by a 32nd of the budget: a model that reviewed it stalled steps that added nothing, beside a poll. `Spawner.StepsThatAddNoTasksAreNotHeld` shows that.
At most 256 are held, since more would unfold a wide recursion breadth first.

The first count of values under 256 bytes was undone too. It hung a job that fills 3/4 of the budget while a task polls, which [held-for-ever](held-for-ever.md) has since ended.

**Tests.** `Order.ProducersOfSmallValuesAreHeldBackToo`, and `OneWorker` and `TwoWorkers` in `tests/budget`.

**Cost.** A sum and a comparison for each value. A task that makes and drops many small values is taken for a producer, as one with large temporaries is.
Beside a task that polls, such producers now wait minutes for 7/8 of the budget, and hours for all of it, unless one task gathers their values; see [held-for-ever](held-for-ever.md).

**Left.** A loop needs a second worker; see [one-worker-loop](one-worker-loop.md).
