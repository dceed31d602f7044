# A wait on a quick network

## Problem

A placed stencil on 4 × 1 over TCP had a METG(50%) of 214 to 246 µs, where MPI has 45. With tasks of 500 µs a step took 780. A trace showed a fifth of the tasks starting just as their neighbour's *next* task ended.

## Four ways in which a value waited behind a task

Each has a case in `tests/sim/stencil_test.cpp`, whose simulated times these are.

| Cause | Change | Before | After |
|---|---|---|---|
| **Stale patience.** A domain with a ready task for each worker let chains wait 50 µs for company. A poll that had just made the next task ready counted as that. The worker did flush before its next task, but the lane kept the value, and nobody passed by until that task ended. | Only a slow network has patience. | 622 µs a step of 500 | 504 |
| An idle worker of a node with no sockets counted as watching them. Its posts waited too, if the first node had polled lately. | Only the first node's searchers count. The others ring the progress thread before a task. | 659 | 502 |
| The last polling worker left for a long task, and the others slept. The progress thread noticed at its next tick, of 1 ms. | It is rung before a task of 100 µs. | 404 µs to start | Under 100 |
| A set or a spawn in the middle of a long task left at its end. | The task sends it, with a sixteenth of its time at most. | 832 µs for two to start | Under 100 |

The first is nearly all of the stencil's gain. On four stand-ins it alone took the METG from 244, 244, 246 to 59, 64, 94 µs, and the step of 500 µs from 779 to 587.

A second host was noisier, for MPI too. In three turns:

| 4 × 1 over TCP | ddf6ddce | 11f3bfab | Open MPI, unencrypted |
|---|---|---|---|
| `task-bench-metg --placed`, µs: median and range | 221; 185 to 406 | 116; 84 to 228 | 91; 51 to 112 |
| `metg`, µs of kernel | 78 to 114 | 45 to 65 | 29 to 34 |

Each size is one run of under 0.1 s, so a single stall of 10 ms moves the figure by a tenth or more. The aim of 60 µs is **missed** there, by MPI as well.

Tasks under 8 µs still hold their chains for up to 250 µs. A packet costs as much as one of them, so sending each value by itself would about triple the CPU of `wait-remote`.

## What the rule costs

The H-LU at 65,536 unknowns, seed 7741, on 8 × 4 stand-ins, three turns:

| | Seconds | CPU seconds | Thousands of packets |
|---|---|---|---|
| 6777516b | 6.08, 6.05, 6.17 | 181, 181, 183 | 434 to 443 |
| Without patience | 6.02, 6.05, 6.06 | 182, 183, 184 | 524 to 535 |
| And every task over 25 µs sends as it goes | 5.78, 6.31, 6.16 | 177, 187, 186 | 590 to 607 |
| That with the old patience | 5.72, 6.09, 6.03 | 175, 182, 182 | 422 to 429 |
| Or with patience of half the work in hand, up to 2 ms, and two polls in that time | 5.89, 5.88, 5.89 | 175, 174, 176 | 268 to 273 |
| Or with only its fewer polls | 6.01, 6.12, 6.02 | 180, 180, 181 | 538 to 539 |

Where another worker will pass within microseconds, the third row's packets are wasted. So a task now sends only if it takes 25 µs for each worker of its node. That saved few here:
11f3bfab, which has other changes too, sent 572 to 587 thousand against 399 to 404 for ddf6ddce. It took 6.09, 5.91, 5.95 s against 6.25, 6.16, 5.75, and 184, 179, 181 s of CPU against 181, 179, 175.

The fifth row gains 3%, and is in `experiments/fewer-turns.patch`. It was not taken, since it asks only whether the *sender* has work: an idle reader would wait up to 2 ms. `wait-remote` on 8 × 2 took 4.4 to 4.7 µs with it, and 3.9 to 4.6 without.
The sound form is for a reader to grant patience, while it has more urgent work in hand. That was not built.

**A slow network keeps its patience.** Simulated at `--profile small` with two seeds:

| Cluster | Seconds with it | Without | Thousands of packets with it | Without |
|---|---|---|---|---|
| `ethernet`, 8 × 8 | 0.747, 0.750 | 0.750, 0.750 | 147, 148 | 185, 186 |
| `tunnelled`, 16 × 8 | 1.91, 1.94 | 1.94, 1.95 | 107, 108 | 113, 117 |
| `virtual`, 8 × 4 | 3.01, 3.29 | 3.32, 3.62 | 101, 106 | 163, 166 |

A simulated stencil of 0.5 ms tasks took 0.600 s, and as long when patience needed one more ready task.

## Where a step's time goes

Sampling could not tell the path from the spinning, so the time stamp counter was read at twelve places. These are medians over 1,000 steps of 30 µs, on a busy host, for the middle column that all others waited for. It sends two values and reads two.

| Part | µs a step | For one value, from its task's end to its reader's start |
|---|---|---|
| `send`, which on loopback also runs the receiver's TCP | 13.2 | 6.6 |
| `epoll_wait` and `recv` | 4.0 | 2.3 |
| Sealing and opening | 2.6 | 1.3 |
| Ending the task, and the set | 1.1 | 1.1 |
| From the port to the lane | 1.0 | 0.6 |
| Applying the chain, and the wake | 1.3 | 0.9 |
| Housekeeping | 0.7 | |
| Finding and starting the task | 0.5 | 0.5 |
| **All** | **24** | **13** |

The kernel's 17 µs are MPI's too. Besides, one task spawns the whole graph first, which adds 4 to 7 µs for each step. So the METG's floor with this design is about 55 to 60 µs.

**A separate path for small values was sized from this, and not built.** All that lies above the cipher is 3 µs of the 13, in five parts. A second way to set, frame and wake could save half of that at most, and would need its own proof of G1 to G3.

`wait-remote` has no such path either, and its aim of 2 µs is **missed**. On 4 × 1, about three tenths of its CPU is spinning, and a fifth is freeing promises at both ends. No function that works has over 4%, as [before](remote-wait.md#why-fuller-packets-do-not-come).

## The cipher

Prefetching the heap's side of each large record gained nothing by itself with OpenSSL 3.0, whose rounds and not its misses are the limit. In the H-LU at 16,384 on 4 × 1, the cipher had 2.74, 2.60 and 2.51% of three kernels' samples with it, and 2.84, 2.53 and 2.52% without.
`stream` on 8 × 2 moved 6.9 to 7.1 GB/s against 6.6 to 7.3. It is `experiments/cold-cipher.patch`, and is worth another trial with an OpenSSL that uses VAES. A second cipher library was not taken.

## An empty task

It had seemed slower than at 6777516b, on a busy host. Callgrind counts 1,538 instructions inside `Worker::run` for each task there, 1,548 at ddf6ddce and 1,560 at 11f3bfab. So that was the host.
The aim of 1.1 times oneTBB is **missed**, for [the same reasons](../tasks/task-path.md#why-empty-stays-above-onetbbs). Callgrind needs a program with no debugging sections, and a `sysconf` that reports little memory.
