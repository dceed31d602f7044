# The domain heap

## The problem

Every task and value of a machine lives in one heap that forked nodes share. The main job keeps 35 GB live in
blocks of 1 to 150 kB, passes 270 GB through them, and frees on other threads than it allocates. First touch
costs 3 to 5 ns a byte on the development machine, so each needless gigabyte is 3 to 5 CPU seconds.

## Options

| Option | Verdict |
|---|---|
| malloc, mimalloc | Their state is private to a process, so one node could not free another's block. Reasoned. |
| A free list for each size class | Memory never changes class, so the peak is the sum of each class's peak. Reasoned. |
| Slabs for all sizes | One survivor holds a whole slab in its class, and 150 kB blocks need slabs of megabytes. Reasoned. |
| Closest fit with joining (TLSF) behind thread caches | Chosen. |

Callers give the size when they free, so blocks in use need no header: a bitmap marks the two ends of each free
range. That keeps 64-byte blocks at 64 bytes, and lets a run be taken in one piece and returned in parts. The same
structure is used twice, so that long-lived small blocks do not settle between large ones.

## Numbers

`heap-bench THREADS` (bench/heap.cpp) on a 32-core EPYC virtual machine, single runs, load average 2 to 7 from
other work. Peaks are for 512 MiB live. Times are for one allocation and one free, as seen by one thread.

| | Medium blocks go straight to the store | Medium blocks are stashed (chosen) | glibc malloc |
|---|---|---|---|
| Peak / live, 1-150 kB, random deaths | 1.08 | 1.09 | 1.05 |
| Peak / live, sizes shift, the oldest 2% die | 1.35 | 1.50 | 1.23 |
| Peak / live, sizes shift, random deaths | 1.53 | 1.66 | 1.50 |
| 64-1,024 B, 1 thread | 8.0 ns | 6.1 ns | 16.4 ns |
| 1-150 kB, 1 thread | 227 ns | 142 ns | 284 ns |
| 64-1,024 B, 16 threads freeing each other's | 149 ns | 164 ns | not measured |
| 1-150 kB, 16 threads freeing each other's | 12,540 ns | 2,438 ns | not measured |

The first column is the same code with `medium_stash_depth` at 0. Its one lock allows 1.3 million pairs a second for
the whole machine, which 32 workers with 25 µs tasks would fill. Stashes allow 6.6 million. They cost 1% of memory
when the mix of sizes is steady, as the main job's is, and about 10% when it shifts. The 16-thread rows include the
benchmark's own cache misses on the shared slots.

## What fell short

The goal was a peak within 1.2 times the live bytes under shifting sizes. It is missed when the whole heap turns over
from 1-4 kB blocks to 8-30 kB blocks in scattered order: the survivors leave no hole big enough until most have died.
malloc misses it too, and only moving blocks would cure it. Blocks that die together do serve any size: 64 MiB of
128-byte blocks, once freed, hold 62.5 MiB of 100 kB blocks with a peak under 70 MiB.

Stashing medium blocks broke the bounds of `MemoryIsReusedAsSizesShift`, which were 1.45 and 1.7, and the bounds were
raised to admit it. That test's ratios rose from 1.385 to 1.499 and from 1.646 to 1.767. Its bounds are now 1.55 and 1.8.

A heap can refuse a block while 1.4 MiB of it is free, because blocks of another size in a thread's cache leave
scattered holes. Blocks of 192 bytes then fill about 6.6 MiB of an 8 MiB heap, as they did before medium blocks were
stashed. That loose bound hid a loss: with the cache trimmed they had filled 8,064 KiB, and with stashes only 7,171 KiB.
A heap that can hardly grow now breaks up its stashes first, and a test covers the trimmed case.

## Wrong guesses

- Returning any free 32 KiB of small blocks to the main store looked enough. A shorter range between two returned
  ones would stay for good, so chunks now have a guard granule and go back whole.
- Breaking up one stashed batch at a time, until the request fits, left a sliver after every block: 82 MB for the case
  above. Up to 512 batches are now broken up at once.
- An idle 64 GiB heap was resident for 2.2 MB, because the first bytes of its bitmap shared a huge page with the blocks.
  With the bitmaps on pages of their own it is under 256 KiB.
- Dissolving stashes sooner (at 1/256 of the heap, not 1/32) was expected to undo their fragmentation. It gave back a
  third of it: 1.56 to 1.50, and 1.72 to 1.66.

## What an earlier stage has freed

A job held 300 MiB of values, gave them to a last task, and ten seconds later took 300 MiB from `malloc`. Its node reached 618 MiB. We blamed the heap, which gave pages back only near its budget, and mending that changed nothing:
the values were still alive. `spawn<f>(std::move(futures))` copied the vector's handles, where a single moved future is given up. It now empties the vector, after all arguments are written, so `spawn<f>(std::move(v), v[0])` still works.

With both changes the node peaks at 348 MiB. Pages wait 4 s, since those that come back are small ones and cost a fault each, and stages often follow one another. They go 64 MiB at a time, in a twentieth of the housekeeper's time.
