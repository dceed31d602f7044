# A very small load gave zeros with `error=0`

**Found by** a model testing the solver.

**How it showed.** A load of 1e-170 gave zeros with `--method patches`, and skipped refinement with the H-LU. One of 1e160 was "singular".

**Cause.** Norms were sums of squared doubles, and zero over zero counted as no error.

**Fix.** Norms are summed as long doubles (`norms.hpp`), and GCR divides each load by its norm.

**Test.** `test_the_size_of_a_load_changes_nothing_else` in `tests/bem/solver_test.py`, and `test_loads_whose_squares_are_no_doubles` in `tests/hmatrix/kernels_test.py`. It costs nothing measurable.
