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

## The recursion and kernels in 0.4.0

`apps/hmatrix` is a header library, generic over a kernel policy. It finds A = L Wᵀ with both factors block lower
triangular, so one set of tasks serves both sides.

| File | Job |
|---|---|
| `cluster_tree.hpp`, `seafloor.hpp` | Median bisection, admissibility and the built-in geometry |
| `kernels.hpp` | The policy that a solver implements |
| `lu.hpp` | `factorize` and `solve`: opening a block, its rank test and its split |
| `product.hpp`, `sum.hpp`, `sweep.hpp`, `assembly.hpp` | Schur updates, truncated sums, products and solves by panel, and the original blocks |
| `node.hpp` | The small values that describe the structure |
| `hints.hpp` | Every priority and place |

- Leaves have 64 rows, and admissibility has η = 2. Factors of larger low-rank blocks are cut into panels of 512 rows,
  each a value of its own.
- A subdivided block sums its older updates into one term and hands that to its children. The updates from the pivot
  just before the block bypass that sum.
- A low-rank sum takes up to 3 terms and a dense one up to 8. Above one panel, a sum is a Gram matrix for each
  panel, a binary tree, a core that decides the rank, and an application to each panel.
- A low-rank block larger than a leaf splits if its updated rank exceeds 9. Ranks come from the bytes of the inputs.
- At 16 evenly spaced pivots, coupling tasks all over the matrix read the pivot: one for every 256 rows, and up to an
  eighth more as the pivot's data say. They and the solution make the digest.

The tasks that unfold the recursion wait only for rank tests and for each other, never for a matrix. Rank tests
wait for pivots, so the graph unfolds a little ahead of the pivot: about 0.4 million tasks are pending at most.
L is freed as the forward solve passes it, so a run's peak is below the sequential one.

A kernel starts a 64-bit linear congruential generator from a tag of its arguments. It reads every word of its
inputs into Fletcher checksums, taking 4 steps for each 64 bytes. It adds the checksums to the generator, and steps
on to a total of 42,000 to 420,000 that they choose. It then writes every word of its outputs from the final state.
One wrong input byte changes every later value.

Kernels, payloads and digests are frozen: that is `steps.hpp`, `exact_kernels.hpp`, `profile.hpp`, the geometry and
the grouping of sums. Hints are not.

| | `tiny` | `small` | `medium` | `tidewell` |
|---|---|---|---|---|
| Unknowns | 4,096 | 32,768 | 262,144 | 2,097,152 |
| Digest | `6e75b9865d22b139` | `1a69c069ea023373` | `b9879c25cf1c831a` | `15c1e8275c41fc76` |
| Kernel tasks | 18,680 | 189,399 | 3,493,316 | 38,285,180 |
| Work, s | 3.7 | 37 | 688 | 7,555 |
| Critical path, s | 0.047 | 0.37 | 3.1 | 23.6 |
| Depth, tasks | 199 | 1,417 | 12,422 | 92,063 |
| Mean bytes read; written, kB | 37; 9.2 | 82; 15 | 62; 10 | 80; 11 |
| Factors, GB | 0.027 | 0.39 | 3.6 | 41.2 |
| Peak live bytes in sequential order, GB | 0.027 | 0.39 | 3.6 | 41.2 |
| Splits, of rank tests; of all blocks | 1.6%; 0.19% | 2.3%; 0.92% | 2.3%; 0.62% | 2.5%; 1.1% |
| Readers of the least read of the 16 hot pivots | 22 | 165 | 1,094 | 8,291 |

Durations are log-uniform from 50 to 500 µs: each tenth of that decade holds 9.8 to 10.2% of `tidewell`'s tasks.
`apps/hlu/digests.json` stores seeds 1 to 3 of every profile. The checker takes about a minute and 0.5 GB for
`tidewell`.
