# Placing the H-LU on machines

## The problem

On 32 machines of 8 cores the bound for `tidewell` is 29.5 s, or 0.9 ms for each of its 32,768 pivots. One trip across the
network takes 0.65 ms, and the work near a pivot is too much for one machine. So neither keeping it local nor spreading
it is free.

Every figure here is from `experiments/hlu-replay`, with its default network. It is a model, with no stealing,
checkpoints or eviction. Runs use 131,072 unknowns unless stated, which has `tidewell`'s geometry and 1/16 of its pivots.

## Options

| Placement | Seconds | kB a task | The last chain's time in queues; on the network |
|---|---|---|---|
| Random, by block and panel | 9.35 | 38.0 | 0.05; 8.46 |
| 2-D cyclic tiles of 1,024 | 8.24 | 9.5 | 3.88; 3.93 |
| 2-D cyclic tiles of 512 | 7.77 | 10.2 | 0.66; 6.40 |
| 2-D cyclic tiles of 256 | 6.28 | 13.4 | 0.10; 5.45 |
| Strips of 1,024 rows | 7.37 | 4.1 | 6.35; 0.72 |
| Strips of 512 rows | 5.52 | 6.1 | 4.30; 0.90 |
| **Strips of 256 for small blocks and 2,048 for large, L and W apart** | **4.21** | **8.6** | **0.21; 3.29** |
| The same without prefetching | 4.91 | 8.6 | 0.15; 3.99 |
| The same with one priority for all kernels | 6.81 | 8.6 | 0.87; 5.08 |

Against the best tiles that is a third less time and a third fewer bytes. (The commit that added it says a fifth and a
half, from runs that were not comparable.)

Tiles lose because a solve or a product then fetches up to a megabyte of the factor to apply it to 27 kB. With strips the
thin matrix goes to the factor. Wide strips move the fewest bytes, but the machine that holds the pivot has a queue.

At full size the chosen rule replays in 73.3 s on 32 machines (2.5 times the bound, 5.5 kB a task) and 287.5 s on 4
(1.23 times, 3.3 kB a task). An earlier variant took 68.6 s on 32. It gave each strip's pivots a machine of their own, kept L and W
together for small blocks, and prefetched structure. It was 2% slower at 524,288 unknowns, so the smaller runs do not rank
close placements reliably.

## A harsher network

The first runs on real machines showed each link behaving as one queue of about 250 MB/s, with a round trip of 1.7 ms. That
suggested wider strips and solves beside their sums, to make fewer trips. The replay disagrees, because both make bursts larger.

| With `MB_PER_S=250 LATENCY_US=850 NS_PER_BYTE=3.5` | Seconds |
|---|---|
| Sends in order of priority | 5.59 |
| `FIFO=1` | 7.82 |
| `FIFO=1`, `--wide-strip 4096` | 7.67 |
| `FIFO=1`, `--narrow-strip` 128; 512; 1024 | 8.42; 11.53; 11.61 |
| `FIFO=1`, 65,536 unknowns, `--local-sweeps` 64; 128; 512 | 4.12; 4.16; 5.68 |

So keeping bulk out of the link's queue is worth more than any placement tried. The sizes became options, to be tuned on
real machines.

## What did not help

A hill climb of about 400 runs over 30 parameters found nothing more than 4% better at 131,072 unknowns than the simple rule.

- **Keeping the pivot chain on one machine for long.** This was the starting guess. Strips of 1,024 were the slowest strips.
  With no latency at all, one placement still took 3.4 s, all of it in queues, against 1.5 s on one machine of 256 cores.
- **Other priorities.** Weighting the column more than the row, or favouring the diagonal, changed the time by about 1%.
- **Copying a strip to two machines** to share its large solves: 17.5 s against 17.2 s at 524,288 unknowns, and 20% more bytes.
- **Separate pools** of machines for small and large blocks: 17.0 s, with the busiest machine at 1.6 to 1.8 times the mean.
- **Prefetching the structure** of triangles and operands, node by node: 17.18 s against 17.28 s, for 14% more messages. Removed.
- **Solving 128-row blocks where they are summed,** to save two trips: 7 to 20% slower, since the triangle travels instead.

## What is left

The last chain is mostly a row of 128- and 256-row low-rank blocks. Each costs a trip to the pivots' machine and one back,
and up to three more because its product cannot subscribe until the rank test is known. Unfolding before the test, and
voiding the tasks on a split, would save about one trip a block. That is reasoned and was not built.

## The hints in 0.4.0

| Hint | Rule |
|---|---|
| Priority | Smallest row + column first. Unfolding runs 2,048 ahead of that. |
| Place | By strips of rows, L and W on neighbouring machines in turn. A product or solve runs where its block of the factor is, so only thin matrices travel. |
| Strips | 256 rows (512 on up to 4 machines or from 32 cores each, and 1,024 from 64 cores) for blocks up to that size, and 4,096 rows for larger ones. Sums of blocks up to 512 rows stay on one machine, and so do the products and solves of leaves, and of near blocks up to 128 rows. |
| Machines | Narrow strips are [due soon](../../docs/programs/balancing.md), and wide ones later. On over 8 machines, a small block over 8,192 rows below the diagonal goes with its wide strip, unless there are tiles. |
| Tiles | On 48 or more machines of one core, strips have 128 and 1,024 rows, and only leaves keep their products and solves. A narrow strip takes five machines: one for its pivots, and two for each factor, in alternate tiles of 128 columns. |
| Team | One system is placed on at most 128, or one for each 8,192 unknowns if that is more. |
| Near blocks | Those that begin within 2,048 rows of the diagonal (1,024 with tiles). |
| Lookahead | On more than one machine, a block of up to 512 rows opens all that is below it at once. Its solves and products start on the guess that no rank test fails, so their tasks have asked for their inputs before those are made. Sums wait for the tests. A wrong guess runs a kernel whose result nobody reads. |
| Prefetch | `troth::prefetch` asks for each small term, and for the inputs of a sweep that awaits a rank test, before their readers exist. |

[`troth-hlu-sim`](../../docs/internals/testing.md) estimates a placement's time and traffic without a cluster.
