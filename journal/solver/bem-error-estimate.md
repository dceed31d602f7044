# How the solver knows its error

**Problem.** On soundings graded over four decades, 339 of 770 densities were over 5% off while the residual read 2e-5. A block's error is rough from row to
row, and the inverse of a first-kind operator multiplies a rough residual by the surface's width over the cell's. At a sphere's resonance the density was
1,955% off, and there even a dense solve is wrong.

## The error against a dense solve

| Option | Why not, or what it gave |
|---|---|
| Scale the rows and columns, or tighten the tolerance by the grading | Not built. It mends one cause and measures nothing, and thin gaps need another rule. |
| Solve small dense windows for the sampled residual | Not built. The error sits on the edges of large blocks, which a sample misses, and a window's own edge adds a false error of the same size. |
| **Refine, with a product 100 times more accurate that is never stored** | The correction is the error, cell by cell. The graded case has no density off by 1%. |

Refinement costs a product and a second solve, and L must be kept for it, which would have doubled the memory. So the factors are stored as floats, whose
rounding refinement removes anyway. At 524,288 unknowns on 32 workers, three alternating runs each:

| | Seconds | CPU seconds | Peak GB |
|---|---|---|---|
| d03b5d3 | 6.05, 4.36, 5.08 | 171, 126, 138 | 5.7 |
| Refinement and floats, panels of 512 and 4 terms | 5.08, 4.58, 6.25 | 118, 105, 144 | 5.9 |
| The same with panels of 1,024 and 8 terms (chosen) | 4.72, 4.71, 6.13 | 106, 111, 135 | 5.7 |
| Panels of 2,048  | 5.13, 4.49, 5.65 | 116, 102, 130 | 5.9 |
| Panels of 2,048 and leaves of 128 | 4.85, 4.77, 5.79 | 110, 111, 130 | 6.6 |

A wrong guess: larger tasks were expected to gain 15%, as on 8 cores. On 32 they gain nothing beyond the noise.

## Resonances

Dense solves on a sphere of 1,280 triangles, against the series. The defect D is what better integrals would add to the matrix.

| kR | True error | ‖A⁻¹Dx‖ / ‖x‖ | ‖A⁻¹ diag(A) x‖ / ‖x‖ | ‖diag(A) x‖ / ‖f‖, the old test |
|---|---|---|---|---|
| 3.06 | 0.011 | 0.011 | 0.27 | 0.09 |
| 3.145 | 0.056 | 0.075 | 1.9 | 0.09 |
| 3.153 | 0.22 | 0.090 | 2.2 | 0.09 |
| 3.1563 | 1.2 | 5.9 | 147 | 0.17 |
| 4.51 | 0.29 | 0.11 | 2.9 | 0.12 |
| 12 | 0.043 | 0.040 | 0.59 | 0.29 |
| 17.3 | 0.63 | 0.12 | 12 | 0.41 |

The fourth column needs no product, but it is as large for a sound solution on a thin body. The third is an error in its own right, so it is reported.
It dips just below a resonance, where the computed solution lacks the resonant mode; a second column, the solution times a slow phase, fills the dip.
Solving rightly there would need interior points (CHIEF) or a combined equation. Neither was built: for a right-hand side of the user's the equation has no unique solution.

## What the check costs and shows in 0.4.0

A small residual proves little: on a graded mesh, 2e-5 can hide densities of the wrong sign. So each solution is corrected against the uncompressed matrix, and if that does not converge, the matrix is factored again with more digits.
This check takes time in proportion to N², and longer than the factoring from about 65,536 unknowns.

| Figure | What it estimates | The job fails past |
|---|---|---|
| `error` | σ's relative error against a dense solve of the same system. It is no bound, except [with `--serve`](../../apps/hmatrix/README.md), and a cell of very low density may be further off. | The tolerance |
| `residual` | ‖f − Aσ‖ / ‖f‖, from a sample of rows | 10 × tolerance |
| `quadrature_error` | How much σ would change if every integral were exact, averaged by area, so a small part may be further off. It is about 1e-3 for Laplace, and a few percent at five cells to a wavelength. The built-in seafloor has none. | `--max-quadrature-error` |

None covers the step from the true surface to flat cells: to measure that, refine the mesh and compare. The field's relative error is larger where the cells' potentials cancel.

The equation is singular at frequencies where the inside of a closed surface resonates. Near one, the job fails and names it. For a sphere of 1,280 cells the first such band is 1% wide, and a finer mesh narrows it.
Further off, only a right-hand side that excites the resonance fails.
The job also fails if a solution is more than 1 / tolerance times its right-hand side.

[Performance](../../docs/performance.md) has the solver's times. `bench/solver_shapes 524288 "1x32 OPTIONS"` times a shape of cluster, and `bench/hmat_oss/compare` runs hmat-oss beside it.
