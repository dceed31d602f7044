# Cutting the H-LU into tasks

## The problem

The main job must have 36 to 44 million tasks, find its structure from rank tests as it runs, and still not wait a
network round trip for each decision. The real solver must be able to use the same recursion.

## Reaching the task count

`troth-hlu-check --profile tidewell --seed 1`, with splits at 1.5% of rank tests:

| Panel rows | Terms a sum | Fan-in of trees | Tasks | Mean read; written, kB | Depth |
|---|---|---|---|---|---|
| 512 | 4 | 8 | 29.1M | 102; 12.7 | 90,093 |
| 512 | 4 | 4 | 29.9M | 99; 12.4 | 90,266 |
| 512 | 3 | 8 | 31.4M | 96; 12.8 | 90,705 |
| **512** | **3** | **2** | **37.4M** | **81; 11.0** | **91,102** |
| 256 | 4 | 16 | 60.3M | 51; 6.5 | 95,463 |
| 256 | 4 | 8 | 61.2M | 51; 6.5 | 95,456 |

My first guess was 256-row panels, extrapolated from a ratio of 1.6 at 131,072 unknowns. At full size they double the
count, because projections grow with the square of the number of levels above a panel. Only one row is in range.

Splits were then raised to 2.5% of tests. At 1.5% they were 0.37% of all the blocks of `medium`, and the target of
0.5% does not say what it is a share of. That made 38.3M tasks. `tiny` has too few tested blocks to reach it on that count.

## Structure apart from data

A `Node` or a `Term` holds futures of matrices, so unfolding waits only for rank tests. Three choices were reasoned
and not measured against an alternative:

- Products expand on their own, as soon as their two blocks have a form. If they waited for their target, every old
  update would start only after the newest rank test.
- A subdivided block of at most one panel publishes a flat list of its leaves' futures. Packing its matrices into one
  value would be cheaper to wait on, but would send and checkpoint each byte up to four times.
- There is no explicit throttle. Rank tests wait for pivots, which is enough: the replay of `tidewell` on 32 machines had
  at most 0.43M tasks pending.

At first all of L stayed alive to the end on one machine (3.59 GB for `medium` in the replay). The walks to the hot
pivots had the priority of their pivots, and held the root of L until they started. With those urgent, and the
forward solve close behind the pivot, the real runtime peaks at 2.44 GB, against 3.65 GB in sequential order.

## Calibration

A step is a dependent multiply and add. Reading is done inside the count, 4 steps a cache line, so that memory time
overlaps the steps instead of adding to the bound unseen. A step measured 1.12 to 1.28 ns within one hour, on a shared
host. The counts assume 1.19 ns. The checker first reported the fastest of its trials, which would have charged the
runtime for the drift, so it now reports the median.

The checker and the parallel recursion were written separately, and gave the same digest on their first run.

## From the tutorial's solver to the full one

| This program | `troth-bem` | Where |
|---|---|---|
| Points on a line | A cluster tree in three dimensions, with blocks near the diagonal cut further | `apps/hmatrix/cluster_tree.hpp` |
| One task for a whole block | One for each panel of 1,024 rows, which shortens the chain of pivots | `apps/hmatrix/sweep.hpp` |
| Updates grow wider at each level | They are summed and truncated in a fixed order | `apps/hmatrix/sum.hpp` |
| Blocks are formed in full | Cross approximation | `apps/hmatrix/numerics/cross_approximation.hpp` |
| One priority | Priorities, places and teams | `apps/hmatrix/hints.hpp` |
