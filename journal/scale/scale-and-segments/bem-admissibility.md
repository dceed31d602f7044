# Additions to [bem-admissibility.md](../../solver/bem-admissibility.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Blocks that barely touch

With refinement, a rougher factor costs no accuracy, so the question was opened again. What had lengthened the path was compressing the block beside the diagonal. Leaving that
one alone keeps the path, and nearly all of the gain. One worker, 100,000 unknowns, all side by side, one run each:

| Also compressed | Tasks | Work, s | Path, s | Factors, MB |
|---|---|---|---|---|
| Nothing | 1,101k | 12.0 | 0.22 | 466 |
| Every block up to 256 rows | 396k | 8.4 | 0.37 | 388 |
| The same, but not beside the diagonal | 477k | 9.2 | 0.27 | 403 |
| The same up to 1,024 rows | 312k | 9.0 | 0.39 | 441 |
| Blocks that touch at a corner, not beside the diagonal | 668k | 8.7 | 0.23 | 422 |
| Corners, and every block up to 256 rows, not beside the diagonal | 372k | 7.9 | 0.23 | 399 |

The rule that was kept says the last row without assuming a flat grid: at most four pairs of leaves touch, and the clusters do not face each other across a gap. Work in seconds, in another such set:

| Surface | Before | Four pairs | Eight pairs | Error before; with four |
|---|---|---|---|---|
| Seafloor, 100,000 | 9.9 | 6.0 | 7.1 | 2.0e-5; 2.9e-5 |
| Random soundings, 50,000 | 8.3 | 7.6 | 6.3 | 3.0e-5; 6.1e-5 |
| Sphere, 32,768 | 4.5 | 3.6 | 3.6 | 1.9e-5; 3.4e-5 |
| The same, flattened to a fiftieth | 6.5 | 5.9 | 7.2 | 1.6e-5; 4.5e-5 |
| Seafloor, 50,000, 20 wavelengths | 19.5 | 19.3 | 17.4 | 2.1e-5; 3.0e-5 |

With another kernel and 20,000 points, one worker took 4.1 s for 5.6 on a plane and 4.8 for 8.0 in a cube.
Tasks fell 2.5 to 3.9 times on all the surfaces. With waves, the cross approximation of the largest touching blocks tripled the path, so the rule now stops at 64 leaves.
Sampling could miss two close points, so the touching leaves are checked in full. The price is up to three times the first solution's error, and so a second correction a little sooner.
