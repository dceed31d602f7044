# Thieves take shares, and a move is priced by all that follows it

## The problem

One loop of 30,000 tasks of 2 ms took 12 s on 32 simulated machines, where 2.2 s was possible. A thief took about four round trips of work, so it had
nothing to pass on, and only the spawner's five lifelines were fed. And small families that passed on the future of a 16 MB value moved 3.4 GB for a
second of work, because a move was priced by its inputs alone.

## What was compared

Simulated seconds, or percent efficiency for the tree, one run each. `v` is `--cluster virtual` and `e` is `--cluster ethernet`. Machines of `v` are up to 40%
slower than nominal, so 83% is the most that the tree can reach there.

| Job | `troth-bench-sim` or `troth-hlu-sim` | Before | Even shares, all offers taken at once | Halves, not even shares | Even shares, one offer a trip | **And fewer spread families** |
|---|---|---|---|---|---|---|
| Sweep, 32 × 1 v | `sweep --task-us 2000` | 12.2 | 2.49 | 2.54 | 2.54 | 2.50 |
| Its steals, thousands | | 38 | 200 | 340 | 88 | 87 |
| Sweep, 8 × 1 e | `sweep --task-us 100 --work 10` | 3.71 | 1.46 | 1.46 | 1.46 | 1.46 |
| Sweep, 32 × 2 v | `sweep --task-us 1000000 --work 128` | 4.18 | 3.43 | 3.46 | 3.76 | 3.76 |
| Photos, 4 × 2 e | `photos --bytes 16000000 --work 1` | 0.82 | 0.51 | | | 0.51 |
| PageRank, 4 × 2 e | `pagerank --work 20` | 4.68 | 2.92 | 2.78 | 2.93 | 2.77 |
| PageRank, 4 × 8 v | the same | 1.41 | 1.17 | 1.23 | 1.12 | 1.12 |
| Sort, 4 × 2 e | `skewed-sort --work 30` | 4.18 | 4.32 | 4.05 | | 4.36 |
| Sort, 4 × 8 v | the same | 1.95 | 1.52 | 1.58 | 1.51 | 1.51 |
| Tree, 32 × 2 v | `tree-search --seconds 0.04 --stretch 50` | 65.9 | 68.1 | 67.3 | 68.8 | 72.5 |
| H-LU, 8 × 4 v | `--profile small --no-hints` | 4.06 | | | 4.00 | 3.91 |
| H-LU, 32 × 8 v | the same | 3.22 | | | 3.16 | 3.27 |
| H-LU, 32 × 8 v | `--profile small` | 1.54 | | | 1.54 | |

- **The size of a batch was the whole fault** for the loops. Who steals from whom did not have to change.
- **A thief that takes every offer hoards,** and then shares out again: each task moved seven to nine times. Taking one offer a round trip cuts that to three.
  It costs a few very long tasks 10%. Dropping the other offers, instead of keeping them for later, cost the sweep 11% and PageRank on 32 machines 28%.
- **The tree search was not short of stealing,** which was the first guess. With spreading off, workers were 98% busy through a run of 12 s, and with it 86%:
  each spread family costs a few lone packets, though its taker is busy. Families are now earned by a grain of work (2 to 8 ms) and not by 200 µs. One for each 10 ms left the H-LU as it was.
- **Spreading only families that hold an unset future** cured the tree too, but it was one more rule, and slowed the start of short jobs.
- **Sharing an input's bytes among its holders let through tasks with large results,** which come back. The result is now part of the price.

A kind whose first sample took no time stayed "unknown" for good, and counted as a quarter of a grain. That made a serial loop of tiny recursions 17% slower on eight simulated machines.

Asking for work before a machine is idle was not tried. A queue's length says little about a recursion's work, so busy machines would trade large families.

## On real machines, and two more trials

[Balancing](../../docs/programs/balancing.md) has the figures. `galaxy` and `islands` were only timed, never tuned on. On stand-in machines the loop of 100 µs tasks went from 4.47 s to 1.76, the loop on
32 machines from 6.71 to 1.43, and the photos from 9.32 to 3.49 (medians of three alternating runs against 0.2.0). The photos on one machine went from 2.48 s to 2.98, since that program
sends each buffer without moving it, which now costs a copy.

| Trial, simulated | Without | With | Verdict |
|---|---|---|---|
| [Give thieves a recursion's oldest tasks](../../experiments/steal-by-age/README.md): tree search on 32 × 4, two seeds | 71.2 and 72.5% | 71.9 and 73.0% | 40% fewer steals, but no clear gain, and PageRank on 32 machines was no faster |
| Batches of 32,768 tasks, not 4,096: sweep on 32 × 8 | 3.02 s | 3.01 s | No gain |
| Fetch every future in a task's arguments when it arrives: H-LU `small` with no hints on 32 × 8 | 3.21 s | 3.01 s | Too little to pay for fetching large values that nobody reads |
| The same, and those inside each value that arrives | 3.21 s | 2.96 s | Likewise |

What is left for PageRank is that a stolen task's result lives on its spawner's machine, so every value crosses through that machine twice a round. The cure would be to let the home follow the task.
Such loops have since been [split at their spawn](loops-that-come-again.md).
