# The solver is bound by memory, and what did not help

**Problem.** 131,072 unknowns are 160 Gflop, about 3 s at the kernels' speed in cache, yet took about 20 s. Products
and solves ran at 4 to 8 Gflop/s and read 45 GB, because each applies a strip of small blocks to only 7 columns. A plain
loop read 11 GB/s on one core of this virtual machine and about 70 GB/s on all of them. Clearing fresh pages took
another 9 to 19%.

Timings here were made at load averages of 30 to 90, where two equal runs differed by up to 30%. So the order of tasks
was also judged by a simulated cache, which is exact.

| Idea | Result |
|---|---|
| Prefetch each task's matrices | No gain: 20.2 to 23.1 s of user time against 22.2. In a loop on cold 512 by 7 panels it was slower, 7.6 µs against 4.6. |
| Pad columns that are 4 KiB apart | 0.85 µs against 0.89 in cache, and nothing when cold. |
| Prefetch the runtime's cells, values and counts before a task starts | No gain on 24 workers: 42.9 s against 42.4. |
| Run tasks that read the same strip back to back (`experiments/bem-cache-order`) | Misses of a simulated 4 MiB cache fell from 23.8 to 9.0 GB at 65,536 unknowns. One worker took 10 to 14 s against 16.5. On 2, 4, 8, 16 and 24 workers there was no gain. |

The last was the wrong guess that cost the most. Workers take the most urgent task wherever it is, so neighbouring tasks
go to different cores and each core still fetches the strip. It would need a second set of hints for one worker only, so
the solver keeps `troth-hlu`'s.

What is left is to apply a strip to all of its thin matrices in one task. That would cut both the bytes and the counts
of inputs. It changes the shared recursion's tasks, and has not been built.

## Scaling on a quiet machine

On a second, idle 32-processor machine, 524,288 unknowns took 69.7 s on one worker, 7.3 s on 16 and 5.8 s on 32: 12
times, against a goal of 26. CPU time rose from 75 s to 115 and 169, and the measured critical path from 1.0 s to 1.5 and
2.4. So the tasks themselves slow down. Shared memory bandwidth, shared cores and contended reference counts are the
suspects; no profile was taken there. On 32 workers, η = 30 took 4.8 s, sums of eight terms 6.1 s and panels of 256 rows
6.2 s. The column order was not tried on that machine, and is worth one run there.
