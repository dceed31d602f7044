*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Unfolding the H-LU ahead of its rank tests

## The problem

On 32 real machines of 8 cores, at 524,288 unknowns, the last chain waited 42 s for the network. We sorted those waits by the two tasks at their ends.
21 s were owed to unfolding: a rank test's result went to a task that spawned another, whose kernel only then asked for values that had long been set.
Prefetching covered the commonest cases near the diagonal, with a quarter of all tasks, and each gap in it cost a round trip.

Every figure is from real machines unless it says simulated. Only figures of one row or table come from one set, and every run gave the right digest.

## The design

[An earlier plan](../../placement/choosing-machines.md#what-is-left) guessed everything, sums included. One wrong guess in 40 would then have spoilt a third of the sums. But sums need no guess. They run where
their block is, and a test's result gets there no later than the term that it decides. Only solves and products run elsewhere, and each depends on one test for its shape. So:

1. A block of up to 2,048 rows opens all that is below it from the geometry alone. Its terms follow later, through a promise.
2. A parent's `Node` names the matrices of its undivided children, as they will be if none splits.
3. A tested block's solve and products start at once. If it splits they run all the same, and nobody reads them. Nothing is cancelled or poisoned.
4. A sweep over a guessed leaf asks for its inputs at once, and spawns its kernel when the test is known.

It is on from 9 machines. On fewer, cores are the limit: on 4 × 8 stand-ins it took 9.26 s against 9.20, and 7% more CPU.
Item 2 is always on, since a product of two leaves then needs no task.

| Simulated, 32,768 unknowns on 32 × 8 | Seconds | Tasks | Packets | Work, s | Late fetches on the chain, ms |
|---|---|---|---|---|---|
| Prefetching | 1.49 | 507,000 | 212,000 | 45.9 | 257 |
| Item 2 alone, with no prefetching of blocks | 2.02 | 296,000 | 174,000 | 45.9 | |
| **All four** | **1.39** | 376,000 | 161,000 | 46.3 | 62 |
| Blocks of up to 4,096 rows | 1.41 | 376,000 | 159,000 | 46.3 | |

## It first made things worse

| 131,072 unknowns on 32 × 8, seconds | Before | Unfolding ahead | With all machines kept | With exactly 16 |
|---|---|---|---|---|
| First form | 10.0, 9.9 | 14.2, 12.4 | 9.2, 10.6 | |
| With `settled`, on another set; the first run of each build was cold | 11.3, 10.2 | 10.7, 8.7 | 9.6, 8.2 | 9.7, 9.1 |

A block's tasks are now spawned over 60 pivots or more. When [the survey](choosing-machines.md) moved a place meanwhile, the block lay on two machines and crossed between them at every step.
So a block now fixes its machine when it is opened, with `troth::settled`. In the simulator with stalls that took 2.02 s to 1.45.

The survey's log then showed it dropping 10 of 32 quiet machines after 0.2 s, on a few probes each, and taking most of them back. A machine's delay now counts only as far as it differs from the median by
more than an error, which starts at 0.8 of the median and shrinks with the root of the number of surveys. We did not time that change by itself.

At 524,288 unknowns one traced run took 38.9 s, and one untraced run of the old code 40.3. The waits owed to unfolding fell to 5 s, but **other chains took most of their place**:

| The last chain, 37.5 s | Seconds | Mean, ms |
|---|---|---|
| Running | 7.7 | 0.44 |
| Flights of dense leaves and pivots, 32 kB each and in bursts | 16.4 | 8.1 |
| Flights of thin matrices | 7.9 | 6.6 |
| Rank tests' flights, and late fetches | 4.9 | 9.5 |

The waits include 5.5 s in queues.

## Placements, again

With unfolding off the chain we expected fewer crossings to pay. We gave a simulator of the bare graph stalls for each machine and each pair, which put today's strips at about 4 ms a pivot as on real machines, and climbed over
18 settings of the placement from two starts. Nothing gained over 15%, and real machines showed less.

| Placement | Simulated, ms a pivot | Crossings a pivot | `medium` on 24 × 8, seconds | GB |
|---|---|---|---|---|
| **Strips of 256** | 3.7 to 4.2 | 0.50 | 21.0, 21.3, 21.5 | 19 |
| Strips of 512, with 256-row blocks solved where they are summed | 3.6 to 3.7 | 0.27 | 21.1, 21.1, 22.2 | 17 |
| The same, and the diagonal tile on a third machine | 3.5 | 0.30 | 20.5, 20.5, 21.3 | 17.5 |
| W's last tile on L's machine | 3.7 to 4.0 | 0.43 | A tie at half the size | |
| The diagonal tile's fresh tasks duplicated on the next strip's four machines | 6% less than strips of 256 | 0.36 | | 1.8 times as many, simulated |
| Machines in order of zone | 1 to 6% less than without | | | |
| Narrow and wide strips on separate machines | 0 to 3% more | | | |

Half as many crossings carry three times the dense leaves each, on one flow, and the tile's machine has a queue of 10 ms. In a real trace with strips of 512 such a flight took 20 ms.
So strips stay at 256 rows. `experiments/hlu-lookahead` has the other variants.

Strips were counted in rows, so at a size that is no power of two they held up to twice the leaves and cut through blocks. They now follow the clusters. Simulated, that takes
9,001 unknowns on 32 × 8 from 0.88 s to 0.66.

## Machines of one core

| 32,768 unknowns on 64 × 1 | Seconds | Packets | CPU, s |
|---|---|---|---|
| Tiles of 128, not unfolding ahead and with no prefetching of blocks | 10.8, 10.9, 11.1 | 527,000 | 122 |
| Tiles of 128 | 9.4, 9.7, 9.9, 10.0 | 468,000 | 120 |
| And attaches, spawns and prefetches wait 8 ms for company | 9.3, 9.5, 10.1, 10.4 | 425,000 | 118 |
| And so do values, for 6 ms, while a more urgent task is ready | 9.1, 9.1, 10.2 | 371,000 | 115 |
| Whole strips of 256 | 10.6, 10.7, 10.8 | 267,000 | 101 |
| **Tiles of 256** | **9.2, 9.2, 9.3** | 308,000 | 103 |

The graph's simulator prefers tiles of 128 by 13 to 20%, since it charges too little for a packet. For `medium` it gives 14.8, 14.2 and 13.8 ms a pivot on 64, 128 and 256 machines, with no cost for
dialling a peer. Real runs had 64 machines no worse than 256, so one system now takes 128 unless it needs the memory of more.

## One host

On 1 × 32 at 131,072 unknowns, of the samples that were not idle, 84% were in the kernels' steps and writes, 7.5% in their reading, 3.6% in the runtime, 0.9% in unfolding, 1.7% in the operating system and 2.4% in libraries.
Reading should take 2.7%: a line costs 5 ns from the cache, and took 14 on average. So **the frozen kernels' waits for memory are about 5% of the bound by themselves.**
Prefetching all of a task's inputs in one burst gained nothing reliable in a small test (14 to 18 ns a line, against 14 to 24), and the runtime already prefetches the start of each. Only prefetching between the steps would hide
the wait, and that would change the kernels.

Fewer tasks gained nothing there: 7.54 and 7.57 s, against 7.45 and 7.48 for a build from before this and other changes to the runtime.

On 4 × 8 stand-ins a quarter of the 6 GB comes with the 3% of kernels that are stolen, by the difference from the graph's 4.5. Wide strips of 4,096, 2,048 and 1,024 rows took 8.94, 9.20 and 8.89 s, once each. In the graph's simulator, keeping L and W together in strips of 1,024 saves a quarter
of the bytes, and loses 5% to imbalance.

## What to try next

- **Bytes on one flow.** Of the real flights over 9 ms, over half were slow while both machines exchanged other values in time, and urgent values were no quicker than lax ones. A flow between zones carries 60 MB/s,
  and within one over 200. Strips of 512 with the narrow strips all in one zone would cut both the crossings and their length. We lost the one run of that, and the simulators, which give 1 to 6%, have been wrong about flows before.
- **Older terms ahead of the newest test.** With strips of 512 the tile's sums all start when its last test arrives.
