# Parallel loops at the speed of plain ones

**Problem.** `parallel_for` and `parallel_reduce` took 6 to 340 times as long as plain C++ on the same cores. The aim is twice, or 50 µs. Profiles showed three causes: resetting the floating-point mode before each call,
16,000 tasks for any loop of 4,096 terms or more, and results that were copied at each of 12 levels.

**Roofline.** A plain sum waits 3 cycles for each addition. A tree has no such chain, so it can be as quick with the order that released programs get. A vector of results must be written once by the tasks and copied once into one value.

## The mode

| Option | Outcome |
|---|---|
| Reset once for each task | A term that changes the rounding makes the sum follow the grain. That was a bug once. |
| Reset inline | Reading the x87 flags alone is 15 cycles, twice for each term. |
| Check after a block, and run it again if the mode has changed | It misses a call that undoes another's change, and prints or spawns twice. |
| Sum blocks from left to right | It changes every released program's bits. |
| **Ask the optimiser whether the calls write any memory. If not, go without resets, and run the block again with them if a flag was raised.** | Clang counts every call and instruction that sets the mode as a write. It does not count `_mm_getcsr`, which is why flags need the second run. |
| Ask it instead whether a call always returns, which would admit `exp` with `errno` | Two forms were tried. One said yes to everything and the other no. |

Trees of 8 to 16 terms are written out, with a barrier around each call. The first version had no barriers, so a compiler that may fuse a product with a sum would have made the bits follow the tasks.

## The tasks

A loop's mean time for an index sizes the *next* loop of its kind, in parts of up to 50 µs. That may be wrong, so such a part looks at the clock after 1, 2, 4 and more grains, up to a 64th of the loop, and after 200 µs leaves the rest to tasks of one grain.
Learning within the first loop was rejected: a heavy hundredth of the range could then run on one core, with nothing to warn of it. So the first loop of each kind still costs 2 to 3 ms.

Tasks now differ between runs, and an error's text named the task. It now names the loop, which also gives the program's line in place of one in `loops.hpp`.

## Figures

Eight cores of a quiet host, three runs in turn: medians in ms. Each is of a loop that has run before. The rows under 10^6 are means of 200 loops, the first included, beside one plain thread.
4e8ca06 took turns with the version that had no barriers, and the last column is of a later sitting.

| | Plain | 4e8ca06 | No barriers | What gained | Now; plain beside it |
|---|---|---|---|---|---|
| Sum of 10^4 squares | 0.009 | 1.75 | 0.029 | The tasks | 0.049 (0.028 to 0.050); 0.009 |
| 10^5 | 0.095 | 1.79 | 0.058 | The tasks | 0.064; 0.094 |
| 10^7 | 3.3 | 20.9 | 2.2 | The mode | 2.3; 2.5 |
| 10^8 | 20 | 202 | 19 | The mode | 19; 17 |
| `parallel_for`, 10^7 doubles, and a task that reads them | 12 | 230 | 12 | Pieces, and [reading in place](../promises/values.md#reading-in-place) | 15; 10 |
| 10^8 | 97 | not run | 102 | | 119; 94 |
| The sum of 10^7 on 4 stand-ins × 2 | | 137 | 5.0 | | |
| `parallel_for` of 10^7 there | | 325 | 48 | | |
| A histogram of 10^6, whose terms are 256 bins | 1.6 | 12 | 10 | | 6.4, **missed**; 1.5 |

## One copy of each call

Inlined copies of a term [rounded differently](../bugs/copies-of-a-loops-call-round-differently.md), so the term and `combine` are now real calls. The figures above are from before that.
These are medians in ms, from three runs in turn on four cores of a busy host.

| | 180993d5 | Now |
|---|---|---|
| Sum of 10^4 squares | 0.018, 0.019, 0.018 | 0.041, 0.031, 0.041 |
| 10^8 | 23, 23, 27 | 92, 81, 87 |
| `parallel_for`, 10^7 doubles | 14, 17, 16 | 22, 16, 21 |

That is about 2.5 ns of a core for each term. A term that covers a block of indices pays it once for the block.

A long reduction of scalars now pays it once for 8 to 16 terms. Each such subtree is one function with its terms inlined, and no task divides one, so the range alone says which copy computes an index.
10^8 squares took 27.6, 26.5, 24.4 ms against 75.1, 78.0, 76.8, with the same bits, and plain threads 29 to 47.
It begins at 65,536 terms, where the usual grain passes 16. From 8,192 it would halve the time of 10^4 squares, but leave 8,192 heavy terms only 512 tasks.

## What is still slow

- **The histogram** clears and adds 1 KiB for each term, where the plain loop adds to one bin. No order of evaluation removes that. A term that counts a block of indices does.
- **A term that may write memory** keeps its two resets, of about 8 ns each. Those are terms that call `sqrt` or `exp` without `-fno-math-errno`, and any under GCC. So do blocks that underflow or overflow.
