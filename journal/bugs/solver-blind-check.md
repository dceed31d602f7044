# The solver's check shared its factors' blind spots

**Found by** a model testing the library with kernels of its own. Jumps and spikes were a known issue.

**How it showed.** Wendland's function, repeated sites and Stokeslets on a flat plate were 0.4 to 13% off, with `error` under the tolerance, or were called singular.

**Cause.** Cross approximation samples a far block along three diagonals. It missed a block that is zero but for a corner, a remainder on a few pairs of repeated
sites, and components that do not meet. Refinement's product sampled in the same way, so it converged to the solution of another matrix.

**Fix.** No sample can find one spike, so the library reads every entry unless the kernel declares itself `smooth`:

- Refinement's residual comes from every entry (`exact_residual.hpp`), which shares nothing with the factors.
- A cross approximation must pass a check of all of its entries. A failed check resumes at the tile where it failed, so many failures still read the block about twice.
- A pivot that is under an eighth of its column's largest entry gives way to that row. A row that held only rounding errors could become a pivot, and a large block's mixes divide by it.
- Squares under 1e-280 count as zero, for Gaussians whose far blocks underflow.

`troth-bem`'s kernel is analytic, so it is `smooth`. It gets the exact residual up to 65,536 unknowns, and above that an exact row for each 64 in place of 256 in all.

**Test.** `tests/hmatrix/kernels_test.py`: six kernels on six kinds of points with random lengths, nuggets, tolerances and cuts, and the named cases. The old library fails 22
of its cases. With `TROTH_TEST_SEEDS=12` (over 480 systems) none was wrong or refused.

**Cost.** N² kernel calls for the factors and for each step, where it was N log N. All digests change. CPU seconds of single runs on a loaded machine:

| | Before | After |
|---|---|---|
| `kriging 20000` | 6.5 | 16 |
| `kriging 100000` | 50 | 506 |
| `troth-bem --seafloor 65536`, the largest with exact residuals | 4.8 | 8.9 |
| The same at 10 kHz | 13 | 29 |
| `troth-bem --seafloor 131072` | 13.8 | 14.0 |

**Not built.** More or random samples only move the limit: a lone entry is found by nothing but reading it. Reading far blocks in full only after a failed
solve would save a third of the time, but saved factors would then be made again by every later job.
