# Two workers on one core, and NUMA nodes

**Problem.** `hop` in shared memory on 8 × 2 took about 2.5 µs, and 7 runs of 108 took 8 to 320. Three runs of 4e8ca06 had taken 1.8, so it looked like a regression. That guess was wrong:
in 39 runs 4e8ca06 had a median of 2.1 and seven over 8. On 4 × 1 with four busy cores, both commits took 270 to 500 µs in 23 runs of 24.

**Roofline.** By reading, a hop is about six cache lines that move between two cores, one after another. MPI's, with one, takes 0.4 µs.

**Cause.** The timed pass was made to count its context switches. A slow one had 2,200 for its 2,000 hops, and a quick one under 30. The kernel wakes a worker on its waker's core.
The waker then spins for 500 µs, and a domain with no network never yielded. By the time that the chain comes round, every worker has gone to sleep, and so it goes on.

| Option, on 4 × 1 | µs a hop |
|---|---|
| As it was | 72 to 500 |
| Spinners yield every 30 µs, as they do beside a network | 25 to 32. The two stay on one core for the whole pass. |
| Pinning each worker | Not built. Jobs and stand-ins share cores, and a task's threads and children would inherit one CPU. |
| **A spinner yields while a woken worker has no core, and a worker that finds its core taken moves to a free one** | 1.3 to 4.3 |

A move narrows the thread's mask to the free CPUs and widens it again. Only workers that wake or spin say where they are, so a task pays nothing.

| 8 × 2 on a quiet host, 39 runs each in three turns | Median, µs | Worst | Page faults in the pass |
|---|---|---|---|
| 4e8ca06 | 2.1 | 226 | 390 |
| **With moves** | 1.4 | 2.6 | 410 |
| And searches that go unannounced for 60 µs, not 10 | 1.4 | 7.8 | 400 |
| Or with huge pages for the first 16 MiB | 0.96 | 1.5 | 14 |

So a third of what is left is each node's first touch of small pages. A job pays that once, and it is not worth 16 MiB to every small job.

In three turns with and without moves, the H-LU at 65,536 took 4.60 s against 4.61 on 1 × 32, and 6.23 against 6.22 on 8 × 4. Over TCP on 8 × 2, `tiled-lu` reached 65 to 66% against 65 to 70, and `hop` took 17 to 23 µs against 17 to 20.

## NUMA nodes

The same move takes a worker back to its NUMA node. Each node has a share of the workers by its allowed CPUs, and the heap is interleaved over them. Both happen only if no one node could hold all the workers.
A first touch by the right worker would not do: one thread prepares fresh pages, and any worker reuses any block. `libnuma` would have been one more library for every program to link, for two system calls.

No machine that we have has two NUMA nodes. **So this is tested only on a described topology, and no gain or loss has been measured.**

## Affinity in 0.4.0

Workers may use every CPU that the process was given, as by `taskset` or Slurm, or that `main` has chosen with `sched_setaffinity`.
They are not pinned, but one that finds another on its core moves. If they are too many for one NUMA node, each returns to its own when it wakes or is idle,
and their memory is interleaved unless `numactl` has given a policy. That has not been timed on such a machine.
