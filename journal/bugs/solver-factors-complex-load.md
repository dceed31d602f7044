# Saved Laplace factors refused a complex right-hand side

**Found by** a model testing the solver.

**How it showed.** "These factors are of another matrix", for the same surface and options.

**Cause.** The right-hand side chose the matrix's scalar type.

**Fix.** Laplace's matrix is always real, and a complex load is two columns. The checks of growth and quadrature take the two together. Files of version 1 that hold a real matrix as complex numbers are read by their real parts.

**Test.** `test_laplace_factors_solve_real_and_complex_loads` and `test_complex_laplace_factors_in_the_first_format_still_solve` in `tests/bem/solver_test.py`.

**Cost.** None: such a job's factors are half the size.
