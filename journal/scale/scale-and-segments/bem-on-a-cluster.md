# Additions to [bem-on-a-cluster.md](../../solver/bem-on-a-cluster.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Fewer tasks, and helpers

[Compressing blocks that barely touch](bem-admissibility.md#blocks-that-barely-touch), [products in floats](bem-arithmetic.md#floats) and [a quicker heap](heap.md#a-heap-that-grows-fast) cut the tasks from 4.9 to 1.5 million.
Seconds at 524,288 unknowns on an idle host, three alternating rounds against e7665cb:

| Shape | Before | After | Against 1 × 32, round by round | Goal |
|---|---|---|---|---|
| 1 × 32 | 5.36, 4.48, 4.12 | 3.94, 3.41, 3.43 | | |
| 2 × 16 | 7.78, 7.05, 6.62 | 5.34, 4.67, 4.56 | 1.36, 1.37, 1.33 | 1.4 |
| 4 × 8 | 9.87, 8.95, 8.61 | 6.56, 5.88, 6.03 | 1.66, 1.72, 1.76 | 1.7 |

On a shared host, with a later runtime, three rounds gave 1.47, 1.23 and 1.07 for 2 × 16, and 1.67, 1.56 and 1.48 for 4 × 8. Other work took up to 18 cores as they began, which flatters the ratios.

**What limits 4 × 8.** Workers are 37% in tasks, 19% on the network and 44% idle. About two fifths of the work is in blocks of one panel, which lie with their pivots, so the machines partly take turns.
Nearly three quarters of the last chain is time in the queue of the pivots' machine. These were tried on a shared host, in one or two runs each, and none gained beyond the noise:

| Tried | Seconds; the default beside it |
|---|---|
| Solves as urgent as their pivots | 4.45; 4.47 |
| The same, and sums nearly in the order of their columns | 4.78; 4.47 |
| Strips of 2,048 | 4.41; 4.47 |
| Strips of 2,048 and panels of 512 | 5.03; 4.67 |
| Blocks of 512 and 1,024 rows kept with their rows, at 262,144 unknowns | 2.41; 2.11 |
| Unfolding 8,192 or 32,768 rows ahead | 4.90, 4.98 and 4.85; 5.08, 4.67 |
| Places that the runtime may not decline | 4.76; 4.71 |

One thing did: refinement's product had begun as the back substitution did, and each of its 128 crossings then waited behind tasks of 5 to 30 ms. Beginning it afterwards gave 4.71 s for 5.25, and 7.34 for 8.43 under more load.
Next would be to pack a panel's leaves into one value, and to solve all the thin factors of one column in one sweep, which should divide the remote values by about four.

**What limits 32 workers.** 32 one-worker jobs of 131,072 unknowns took 18.0 s together, and one job 0.71 to 0.76 s: 74 to 79% against a goal of 85. With 3 cores taken by other work it was 59 to 78%. The earlier 35% was taken on a loaded host, so the two do not compare.
At 524,288 the separate jobs need nearly all of the host's memory, and the measurement did not end in the 90 s that it was given. Alone, one worker's path is a thirty-first of its work at 131,072, so the graph barely has work for
32. The path runs through the sums and solves of low-rank blocks near the diagonal, and meets only one pivot in ten. Panels of 256 and 512 rows, 4 to 12 terms, η of 2 and 8 and a rank limit of 24 all left it within 6%, and leaves of
128 lengthened it by a quarter. Unfolding ahead did not help either. Start, clustering, the last two substitutions and storing the result take another 0.5 s at 524,288, on a few cores.

**Real machines.** Four still factor more slowly than one (14.6 s with strips of 16,384, against 8.0 and 9.8). So the machines that do not factor now share the products of refinement, which have no chain. A far block is applied where its part
of x lies, and only its few sources travel. Given 32 machines, two alternating rounds took 9.3 and 7.6 s against 9.8 and 8.0, and patches 2.4 and 1.9 s. In a trace of patches, half of the path was on the network: 0.26 s for the order of the cells to reach
every machine, and 0.15 s for the slowest flow of each exchange among all. Each machine now clusters the cells itself, and a patch's near blocks are seven tasks and not one. Those two changes came after these runs.
