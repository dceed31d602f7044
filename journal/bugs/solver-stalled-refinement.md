# A small correction was taken for a small error

**Found by** a model testing the solver.

**How it showed.** A face that was in a mesh twice gave 50 densities of exactly zero with `error=1.5e-05`. An exponential kernel on a line was 160% off with `error` 6e-5.

**Cause.** The correction is M⁻¹A times the error. A pivot of zeros, or an ill-conditioned one stored as floats, leaves a direction in which that is nearly zero. No
figure made from the corrections or from the residual's size can see it. Corrections that stopped shrinking were also accepted, up to ten times the tolerance.

**Fix.** Four probes, random guesses at the solution of A z = 0, are refined as extra columns. Their true solution is known, and each has a part of about 1 along any direction.
An error estimate counts only once their whole norm, not its share of their first, is under 0.2 / 2^steps. Then every error at least halves in a step, so the last
correction bounds what is left. Otherwise the matrix is factored again with more digits. A solution is accepted only within the tolerance itself, as the manual always said.

**Test.** In `tests/hmatrix/kernels_test.py`, the singular leaves and `test_factors_that_hardly_correct_one_direction`. In `tests/bem/solver_test.py`, `test_a_face_that_is_there_twice_spoils_no_other_cell`.

**Cost.** Four more columns: nothing measurable for the H-LU at the default tolerance. At 1e-2, and with `--method patches`, the probes need a second step: 10% and 47% more CPU time at 40,000 and
131,072 unknowns, and 72% for patches at 524,288. A job whose error stays between one and ten times its tolerance now fails.

**Not built.** A flag from the failed inversion, or a limit on the all-row residual, would catch the zeroed leaf but not the stall, whose residual was 6e-6.
