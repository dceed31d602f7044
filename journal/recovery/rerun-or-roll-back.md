# Re-run only what was lost, or roll everyone back?

## Problem

On 8 real machines of 4 cores, losing one cost `medium` 14 s beyond detection and the lost cores, and 23% of its tasks ran
twice. The target is 3 s, and the aim is under 2% of the work redone from 32 machines up. Rolling back repeats work that was
never lost, so the design called for a contender that does not.

**Checkpoints alone won**, once they came every 1.3 to 2 s and not every 12. The contender is in
[experiments/rerun-from-log](../../experiments/rerun-from-log/README.md). On real machines, checkpoints that often cost a job of many
systems a sixth of its time, which the simulator had not shown. [Salvage](salvage.md) now covers that case.

## The contender

| Design | Verdict |
|---|---|
| Survivors keep their heaps, and the lost tasks are worked out from a log of spawns | Not built. A lost task that runs again makes new addresses, while survivors hold the old ones, so every address would have to come from a name. |
| **Log**: each worker logs its tasks' outputs on its own machine. The next attempt unfolds the graph again, and *recalls* a task whose name, arguments and inputs' digests match. | Built. It needs no agreement between machines. It cannot mix two runs, since a changed input is simply a miss. |
| **Eager** log: recall a task before its inputs come, check them later, and fall back if one differs | Built, since the plain log still waits for every trip over the network. Tasks can see a mixture of two runs until the check fails, which the guarantees forbid, so it only shows the most that a log could gain. |

Tasks that spawn are not logged and always run again. They are half of the H-LU's tasks and almost none of its work.

The plain log passed 2,000 seeds of `troth-sim random`, which recalled 1,936 tasks, and seven `troth-chaos` runs. The eager
one gave the right result in every run below. Its fall-back was never provoked.

## Simulated figures

These come from the real runtime on the simulator's `virtual` cluster, at commit 4266144 with the patch. They leave out
detection, the start of processes, and the CPU of checkpoint copies and of hashing. Reading a log is free, which favours it.

| Job | Shape |
|---|---|
| hlu | 65,536 unknowns, 8 workers a machine. Larger sizes took too long for 60 runs, and `medium` writes 36 GB of outputs. |
| systems | One system of 4,096 unknowns for each machine, one worker each |
| stencil | 400 rounds of 20 ms tasks on 64 KiB tiles; two workers and four tiles a machine |

One machine is lost past the middle of the run, or just before it for the stencil. An empty one replaces it, except in the
last column. With checkpoints, the three columns before that are means over three moments; the rest are single runs.
Fault-free times are compared with no recovery at all, and differences of 3% on the H-LU are noise. Memory is the heaps plus
the logs, without checkpoint files.

| Job | Machines | Recovery | No fault, s | Memory, GB | Tasks run again | Work redone | Added, s | Added with no spare, s |
|---|---|---|---|---|---|---|---|---|
| hlu | 4 | checkpoints | 7.08 (+0.1%) | 1.33 | 39.1% | 39.3% | 3.16 | 4.19 |
| hlu | 4 | both | 7.41 (+4.7%) | 6.40 | 20.3% | 9.8% | 3.02 | 3.77 |
| hlu | 4 | both, eager | 7.41 (+4.7%) | 6.40 | 20.3% | 9.8% | 2.99 | 3.79 |
| hlu | 4 | log | 7.42 (+4.9%) | 8.28 | 30.9% | 14.4% | 3.53 | 4.92 |
| hlu | 4 | log, eager | 7.42 (+4.9%) | 8.28 | 30.9% | 14.4% | 3.47 | 4.93 |
| hlu | 32 | checkpoints | 6.13 (-0.1%) | 2.04 | 12.3% | 12.0% | 0.96 | 1.06 |
| hlu | 32 | both | 6.02 (-1.9%) | 6.14 | 7.2% | 0.6% | 1.35 | 0.95 |
| hlu | 32 | both, eager | 6.02 (-1.9%) | 6.14 | 7.2% | 0.6% | 0.59 | 1.00 |
| hlu | 32 | log | 6.09 (-0.8%) | 8.97 | 26.8% | 2.5% | 3.99 | 3.86 |
| hlu | 32 | log, eager | 6.09 (-0.8%) | 8.97 | 26.8% | 2.5% | 1.54 | 3.72 |
| hlu | 128 | checkpoints | 5.94 (+0.6%) | 4.76 | 9.4% | 9.2% | 0.71 | 1.09 |
| hlu | 128 | both | 5.75 (-2.7%) | 9.00 | 4.2% | 0.6% | 0.81 | 1.18 |
| hlu | 128 | both, eager | 5.75 (-2.7%) | 9.00 | 4.2% | 0.6% | 0.32 | 1.15 |
| hlu | 128 | log | 5.83 (-1.2%) | 11.67 | 27.7% | 1.5% | 3.93 | 3.90 |
| hlu | 128 | log, eager | 5.83 (-1.2%) | 11.67 | 27.7% | 1.5% | 0.83 | 2.32 |
| stencil | 4 | checkpoints | 21.38 (-0.1%) | 0.08 | 1.5% | 1.5% | 0.38 | 3.65 |
| stencil | 4 | both | 21.49 (+0.4%) | 0.14 | 0.5% | 0.4% | 0.26 | 3.53 |
| stencil | 4 | both, eager | 21.49 (+0.4%) | 0.14 | 0.5% | 0.5% | 0.30 | 3.47 |
| stencil | 4 | log | 21.51 (+0.5%) | 0.50 | 15.0% | 12.0% | 7.99 | 8.90 |
| stencil | 4 | log, eager | 21.51 (+0.5%) | 0.50 | 15.0% | 12.1% | 8.09 | 8.60 |
| stencil | 32 | checkpoints | 21.93 (-1.0%) | 0.64 | 2.1% | 2.1% | 0.47 | 1.19 |
| stencil | 32 | both | 22.13 (-0.1%) | 1.08 | 0.2% | 0.2% | 0.16 | 0.92 |
| stencil | 32 | both, eager | 22.13 (-0.1%) | 1.08 | 0.2% | 0.2% | 0.06 | 0.99 |
| stencil | 32 | log | 22.10 (-0.2%) | 4.01 | 4.3% | 4.3% | 8.23 | 7.15 |
| stencil | 32 | log, eager | 22.10 (-0.2%) | 4.01 | 4.3% | 4.3% | 8.50 | 6.95 |
| stencil | 128 | checkpoints | 22.31 (+0.3%) | 2.56 | 2.2% | 2.2% | 0.54 | 2.09 |
| stencil | 128 | both | 22.20 (-0.2%) | 4.37 | 0.2% | 0.2% | 0.35 | 1.69 |
| stencil | 128 | both, eager | 22.20 (-0.2%) | 4.37 | 0.2% | 0.2% | 0.25 | 1.57 |
| stencil | 128 | log | 22.40 (+0.7%) | 16.04 | 3.3% | 3.6% | 7.73 | 6.80 |
| stencil | 128 | log, eager | 22.40 (+0.7%) | 16.04 | 3.3% | 3.5% | 7.60 | 6.41 |
| systems | 4 | checkpoints | 5.05 (+0.2%) | 0.14 | 27.9% | 27.9% | 1.40 | 2.78 |
| systems | 4 | both | 5.33 (+5.9%) | 0.71 | 17.8% | 7.0% | 0.38 | 1.89 |
| systems | 4 | both, eager | 5.33 (+5.9%) | 0.71 | 17.8% | 7.0% | 0.38 | 1.88 |
| systems | 4 | log | 5.33 (+5.8%) | 0.83 | 48.6% | 17.5% | 1.72 | 3.36 |
| systems | 4 | log, eager | 5.33 (+5.8%) | 0.83 | 48.6% | 17.4% | 1.80 | 3.50 |
| systems | 32 | checkpoints | 5.27 (+0.1%) | 1.13 | 28.2% | 28.1% | 1.35 | 3.82 |
| systems | 32 | both | 5.57 (+5.8%) | 5.74 | 14.4% | 0.8% | 1.05 | 2.87 |
| systems | 32 | both, eager | 5.57 (+5.8%) | 5.74 | 14.4% | 0.8% | 1.04 | 2.86 |
| systems | 32 | log | 5.57 (+5.6%) | 6.65 | 40.2% | 2.0% | 2.43 | 4.55 |
| systems | 32 | log, eager | 5.57 (+5.6%) | 6.65 | 40.2% | 2.0% | 2.45 | 4.53 |
| systems | 128 | checkpoints | 5.41 (+0.1%) | 4.65 | 28.2% | 28.1% | 1.36 | 2.85 |
| systems | 128 | both, eager | 5.71 (+5.5%) | 23.59 | 14.0% | 0.2% | 0.59 | 1.84 |
| systems | 128 | log, eager | 5.72 (+5.7%) | 26.77 | 39.5% | 0.5% | 2.02 | 3.53 |

The plain log's rows for 128 systems are missing, because the host ran out of memory. At 4 and 32 they are within 0.2 s of
the eager ones.

`medium` on 32 machines of 8 workers takes 26.7 s with no recovery. One is lost at 15 s:

| Recovery | No fault, s | Memory, GB | Tasks run again | Work redone | Added, s | With no spare, s |
|---|---|---|---|---|---|---|
| checkpoints | 26.6 | 5.8 | 4.2% | 4.0% | 2.1 | 2.6 |
| both, eager | 26.3 | 11.3 | 1.5% | 0.2% | 1.2 | Not run |

## Measured cost without faults

`small` on four stand-in machines of one worker, three runs each, on a shared host at a load of about 50:

| Recovery | Seconds | CPU seconds |
|---|---|---|
| None | 14.3, 14.6, 15.0 | 60.7, 63.4, 61.3 |
| Checkpoints, 9 to 11 of them | 14.4, 14.6, 15.0 | 61.9, 60.9, 62.3 |
| Checkpoints and the log | 16.5, 16.5, 16.2 | 70.8, 67.1, 70.3 |

## Why checkpoints alone

- The log does what it promises: with checkpoints, under 1% of the work is redone from 32 machines up. But that saves about a second
  at most, since there is little more than that to lose.
- It writes every output, where a checkpoint writes only what is alive. That is 12% more CPU, and 1.7 to 5 times the memory. A
  job that keeps its cores busy would have to lose a machine every ten seconds or so to gain.
- One H-LU has idle cores that hide the cost. But it is bound by trips over the network, which a plain log repeats, so it gains nothing.
- With no spare, placement hints mean other machines, and a task is seldom where its log is. Routing tasks to their logs was not built.
- A log alone is the slowest nearly everywhere. The lost machine's work must be done again from the start, in order, while its
  neighbours wait for it.

## What made rolling back cheap

**The interval** was thirty times a checkpoint's whole cost, which fed on itself: a longer interval wrote more. But a value that
lasts is written once whatever the interval. Now only the scan and the bytes that soon die count, and the floor is 0.7 s.
Copies are paced at 48 MiB/s or more, up from 24, because a failure also loses the time that the last commit took.
The price is bytes: `medium` on 32 simulated machines saves 8.8 GB for 3.6 GB of factors.

A wrong guess: that the first checkpoint should be taken as all waste. A job that began by making 770 MB a machine then
committed one checkpoint in 31 s. Waste is now what was seen to die. The tables above predate that change.

**The restore** was left alone. With 770 MB on each of five stand-in machines, on a host at a load of 50 to 300, the first task ran
0.6 to 2.8 s after a kill in six runs. In the slowest the nodes were up in 0.08 s, reading took 2.5 s, and rebuilding 0.2 s. A seventh,
at the highest load, had not resumed after 7 s, and its logs were not kept.

**At scale**, every holder of a hot promise sent its weight to the home after a restore, and then attached there. A checkpoint now
lists the promises that a domain reached by the tree, and both go by the tree again. On 2,000 simulated domains, none heard from
more than 72 others about such a promise. What still grows with the cluster is two tables with a row for each domain: who loads
each part, and who has each earlier attempt's promises. An attempt leaves the second when its last promise has gone.
[Third copies](keeper-checkpoint-copies.md) cover the loss of several machines.

## What is still missed

- The case that began this, `medium` on 8 machines of 4, now takes 41.7 s simulated. A loss at 20 s repeats 6.1% of the tasks and
  adds 4.3 s, or 7.3 s with no spare. That is over the 3 s: each machine has much to copy and to load. It has not been run again on real machines.
- The work redone is 1 to 2.5 s of the job, so it is under 2% only for jobs of a minute or two and longer.
- The figures with no spare are from when a loss shifted every place, which added 0.5 s to `medium` on 32 machines, lost cores
  included. [Survivors now keep their places](../placement/places-after-a-loss.md).
