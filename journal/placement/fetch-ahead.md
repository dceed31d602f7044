# Fetching ahead of the rank tests

## Problem

On 32 machines the H-LU waits for the network, not for cores. Trying an idea on real machines costs minutes, and their
clocks disagree. So the real runtime and recursion were put into the simulator (`troth-hlu-sim`), where a trace is exact.

## The network was not what we thought

The first model made each machine's link one queue of 250 MB/s, as [earlier runs](../main-job/latency-across-machines.md) had
suggested. In it, queueing was everything: zero latency gained 12%, and sending by priority 31%. Before building a pacer
on that, we probed six real machines:

| Probe | Result |
|---|---|
| Round trip, idle | 2.0 to 3.7 ms |
| One connection | 60 to 85 MB/s for 18 of the 30 directions, and 200 to 500 for the rest. The machines formed two groups. |
| 1 MB to each of five peers at once | As long as to one |
| A ping behind 1 MB to or from other peers | Not delayed |
| A ping on a second connection, behind 1 MB to the same peer | Not delayed on 5 connections of 7; 1.8 ms late on 2 |
| Two connections to one peer; four or more | 1.9 times the rate; no more |
| CUBIC for BBR | No change |

So each *pair* has a pipe of its own, and the pacer would have been built for nothing. The model now has pipes.

## Options

Simulated, 32,768 unknowns on 32 machines of 8 cores, one connection a pair. The bound is 0.40 s. Runs are deterministic, and
differences under 2% are chance.

| Change | Seconds |
|---|---|
| None | 1.65 |
| No backlog below the transport, so priorities always hold | 1.64 |
| Pipes of unlimited rate | 1.47 |
| 32 cores a machine | 1.55 |
| Three other priorities, by each task's own deadline | 1.66 to 1.68 |
| A spawner attaches on behalf of the task's machine | 1.66 to 1.67 |
| A value brings the small values that it names | 1.65 |
| 128-row blocks solved where they are summed | 2.15 |
| One machine for all tasks with little slack, four widths | 2.28 to 2.43 |
| *An oracle that tells every rank test in advance* | *1.40* |
| *The oracle, and 128-row blocks solved where they are summed* | *1.30* |
| *The same, but it tells only of tests that pass* | *1.33* |
| *The oracle, and the best of 12 settings of one pivot machine* | *1.39* |
| **Name a block's likely factors before its test; fetch them and the triangle ahead, near the diagonal; solve there** | **1.40** |
| The same at any distance from the diagonal | 1.45, with 1.5 times the tasks |
| Chosen, and two connections a pair | 1.24 |
| Chosen, and machines ordered by group | 1.26; 1.21 with two connections |

A hill climb of 105 runs over 17 settings of the pivot machine, with the oracle, ended 5% behind plain strips.

The oracle was the useful trick. It cannot be shipped, but it showed what guessing could be worth before any was built, and
that guessing only "no split" would get nearly all of it. No kernel runs on a guess: only values move. A wrong guess, 1 in 40,
wastes one panel's bytes.

It costs 21% more tasks, all tiny, and 13% more bytes at this size. On 8 machines, where cores are the limit, it is 0.5 to 2% slower,
so it starts at 9. At 131,072 unknowns on 4 machines, strips of 512 rows took 12.7 s against 13.2, and on 8 they took 2% longer.

## With the model fitted

The table's model had 0.2 ms of jitter, and came out a third faster than real machines. Round trips measured during a job suggested
0.75 ms, and with that [six real runs](../../docs/internals/testing.md#simulating-the-main-job) are within 24%. In the fitted model, at 65,536 unknowns:

| Change | Seconds | kB a kernel |
|---|---|---|
| Version 0.1.0 | 3.85 | 7.6 |
| Fetching ahead, and two connections a pair | 3.28 | 7.6 |
| Then: far small blocks solved on the wide strips, to spare the pivot's machine; three settings | 3.29 to 3.66 | 7.7 |
| Then: near 512-row blocks solved on the narrow strips; three settings | 3.28 to 4.15 | 7.7 to 9.0 |
| **Then: wide strips of 4,096, and sums on one machine only up to 512 rows** | **3.27** | **6.2** |

The last holds for `medium` too: 13.3 s either way, and 5.5 kB against 6.9. On 8 machines of 4 cores it is 2% faster.

## Wrong guesses

- That attaching on another's behalf would save a trip a step. The tasks that travel only unfold the recursion, and the kernels that
  they spawn attach afterwards.
- That handing the pivots from machine to machine was the cost. A fixed pivot machine must receive every dense block through a few
  pipes, and the chain leaves and re-enters it more often than it crossed strips.
- That priorities were too crude. At 131,072 unknowns seven variants were within 1.1%.
- That one bad kind of wait could be removed. The graph has many chains of nearly equal length, so each cure alone gains 1 to 3%, and
  another chain takes over. Fetching ahead paid only once it covered triangles, operands and dense leaves together.

## What is left in the model

At 65,536 unknowns the last chain has 0.43 s of kernels, 0.81 s in queues and 1.6 s in 549 waits for the network. Sixteen cores a
machine would take 13% off at 131,072. The rest is the count of crossings, about 0.6 a pivot, times a trip that no runtime can shorten.

## On real machines

Machines could be had only after the work above, for 25 minutes. At 65,536 unknowns on 28 machines of 8 cores the job took 3.3 to
3.5 s, where the fitted model had said 3.3 for 32. These are at 131,072 unknowns on the 28, without checkpoints unless stated:

| Build | Seconds, each run |
|---|---|
| Version 0.1.0 | 7.62, 7.53 |
| Fetching ahead, two connections, wider strips, and slow machines decline places | 7.24, 7.26 |
| The same with checkpoints | 7.14, 7.47 |
| With one connection | 7.88, 7.74 |
| **With no declining** | 6.62, 6.63, 7.20 |
| Idle workers wake every 50 µs, to keep virtual cores from halting | 6.71, 7.37, and half as much CPU again |
| Workers pinned to cores; run as batch threads | 7.12, 6.93; 6.78, 7.40 |

Declining moves places away from their data, which only pays on a machine that is short of time. It now needs a machine that is over half busy.

At 524,288 unknowns on 32 machines, wide strips of 1,024, 2,048, 4,096 and 8,192 rows took 37.3, 35.3, 33.2 and 36.3 s. A near band of 512
took 35.2 s, and one of 4,096 with strips of 2,048 took 37.0. `medium` on 8 machines of 8 cores took 23.9 s, and version 0.1.0 beside it 27.3.

**The wrong guess here was that a pivot costs the same at every size.** It takes 3.3 ms at 131,072 unknowns, 4.1 at 524,288 and 5.1 to
5.4 for `tidewell`. All the tuning was done at the small end, so `tidewell` fell only from 208 s to 166 and 178, and on another set of
machines. Its last chain, in a traced run of 153 s without checkpoints:

| Part | Seconds | Steps |
|---|---|---|
| Running | 18.0 | 70,249 |
| In queues | 36.9 | |
| Waiting for a value or a spawn | 98.1 | |
| Of that, a solve or product that exists and waits for its inputs | 22.5 | 4,629 |
| A product on its way to its sum | 12.4 | 6,347 |
| A solve on its way to the triangle's machine | 9.2 | 2,449 |

Gaps of 8 ms or more between steps, three times a round trip, add up to 85 s. Gaps under 4 ms add up to 22 s. So at this size the chain mostly
stands behind other traffic and other tasks, and the count of crossings is the smaller part. No one machine is to blame.

## Why a pivot's cost grows

The simulator does not show it. On 32 machines of 8 cores a simulated pivot takes 3.1, 3.2 and 3.2 ms at 131,072, 262,144 and 524,288 unknowns,
and at the last size the chain spends a tenth of its time in queues. So the far field's kernels and bytes are not the cause, as far as they are
modelled, and holding them back was not built.

| Simulated, in ms a pivot | 131,072 | 524,288 |
|---|---|---|
| As it is | 3.14 | 3.24 |
| The agent and the tasks that unfold are charged the CPU time that they take on the host | 3.23 | 3.42 |
| The same, and the agent sends spawns in order of priority | | 3.43 |
| *Measured* | *3.3* | *4.1* |

The agent explains a small part, and priorities in it gain nothing. Incoming messages were left in order of arrival.

Nor do the far field's bursts outrun the thread that touches fresh memory. Replayed at 250 MB/s against the simulated heaps, it missed 9 MB in all
at 524,288 unknowns, and a longer lead changed nothing.

Part of the growth was [a round trip that was mismeasured](../main-job/shrinking-round-trip.md). One guess is left, which the simulator cannot test. A real round trip has a 99th percentile of 7 to 17 ms while every core computes, and
a larger system keeps machines full for longer. Running 7 or 6 workers on 8 cores would show it. In the simulator that costs 3 and 7%.

## More trips saved

A product of 512 rows ran on a wide strip, and only then asked for up to a megabyte of leaves. That was 7% of the chain. Now each near leaf goes
there as soon as it is made. Simulated, on 32 machines of 8 cores:

| Change | 32,768 unknowns, s | 131,072 |
|---|---|---|
| None | 1.64 | 6.43 |
| Leaves go ahead | 1.55 | 6.30 |
| **And a near band of 2,048** | **1.53** | **6.26** |
| A band of 4,096; near solves up to 256 rows | | 6.25; 6.27 |
| Leaves go ahead, and a low-rank block's last sum and test run where it is solved; eight settings | 1.63 to 2.18 | |
| Leaves go ahead, and a small solve runs where its next product will; two settings | 1.64, 1.73 | |

At sizes that were not tuned it gains 2% (65,536 with seed 2, and 262,144) and 3.5% (524,288), for a tenth more tasks. On 12 machines of 4 cores it loses 1%.

Moving the last sum should have kept a row of low-rank blocks on one machine. But the tasks that unfold the next block follow the test, and
they crossed instead.

Still not built: ordering machines by zone, which the model values at 2%.
