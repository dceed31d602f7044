# Waking another worker's coroutine

**Problem.** `wait-remote` in shared memory took 1.5 µs against an aim of 0.6, where a wait on one worker takes 0.3. Sampled by instruction, 13% of its CPU was the setter's wait for the waiter's line and the task's,
14% was the lock of the other worker's queue, and about 10% was that worker fetching the same lines back.

**Roofline.** The cell and the value must cross between the cores, and something must tell the other worker. Those are three lines, where there were seven. The first two can be prefetched.

| Option | Outcome |
|---|---|
| The poller gathers the coroutines that it wakes, and locks each queue once | Over TCP on 4 × 2: 2.33 µs against 2.22 before and 2.48 in batches of one, all within the noise. Every line still crosses twice. |
| A setter keeps its wakes back, as it does spawns | Not built. A task that went on for long, or blocked, would need another thread to rescue them. |
| A list through the waiters | Not built. The setter would write the waiter's line, and the owner would follow the list one miss at a time. |
| **The cell's state names the waiter's worker, and the setter leaves the waiter's address in that one's ring** | The setter reads nothing of the waiter's. On 4 × 2 it took 0.60 µs (0.49 to 0.65) against 0.89 (0.71 to 1.27), in seven runs each. |

| A quiet host, in turn: median µs, and range | e4c967f | New prefetches alone | With the ring |
|---|---|---|---|
| 8 × 2, nine runs | 1.61 (1.37 to 1.74) | 1.55 (1.27 to 1.66) | 1.12 (1.02 to 1.21) |
| 2 × 16, six runs | 1.97 (1.90 to 2.07) | | 1.52 (1.41 to 1.65) |

Prefetching the ring as the setter resumes gave 1.08, which is within the range, and was left out. The aim is **missed** on 8 × 2. Runs of one build on 4 × 2 differ by a factor of two, probably with whether the host's cores share a cache.
The three lines that must cross, and the cell's return to be freed, would take most of 0.6 µs by themselves.
With the ring, a profile on 8 × 2 has 15% in `continue_coroutine`, which waits on a cell and reads its value, 9% in the set, 12% in idle spinning, 5% in the heap's refills, and 4% each in the last release and the ring. No other function has over 6%.

In one later profile, 2.4% of all samples lay on one load, which read the floating-point mode back from two narrower stores, and so waited for every earlier store. `experiments/float-mode-apart.patch` reads them apart.
On a busy 4 × 2, fifteen runs in turn had a median of 0.76 µs with it and 0.71 without, and both ranged from about 0.4 or 0.5 to 0.9. In the next profiles of both, the samples lay on the cell's compare-and-swap instead.
On a quiet 8 × 2, nine runs had a median of 1.12 µs (0.93 to 1.19) with it and 1.15 (1.12 to 1.26) without. Over TCP, three took 3.19, 3.43 and 3.31 against 3.32, 3.69 and 3.43. That may be 3%, but the ranges overlap, so it was left out.

It serves a coroutine of priority 0 that is a cell's only waiter, in a job with no trace. Others, and those that find the 128 places full, are queued as before.

**What went wrong.** The first version hung in some jobs on 8 × 2. A domain looks at those queues only once it has put a task in one, and the ring did not say that it had. The model has no such flag, and so passed.
