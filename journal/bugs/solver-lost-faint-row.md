# Refinement lost a faint row, and called its solution exact

**Found by** a model testing the library. 0.3.0 has it too.

**How it showed.** The adjoint of a matrix of three columns, of sizes 1, 1e12 and 1e59, gave -1e13 for 1, with an error of 0.

**Cause.** The rounding of the solution leaves a residual in a huge row, which swallows a faint row's during the substitution. So the correction is 0. The probes vanish, since their rounding shrinks with them.

**Fix.** A correction is at least any row's residual over that row's norm. `row_check.hpp` rejects one that is 30 times smaller, if the rows differ by 2^20 or more, and the matrix is then [evened](solver-uneven-lines.md). The probes' first residuals give the rows' norms.

Of 9,500 drawn uneven systems, 8 were wrong before and none is now. None that was solved is refused.

**Still open.** That bound is from below, and says little if the columns are uneven too, since a row's norm is then another unknown's. A later tester found one wrong adjoint in 2,100 such systems: -145.6 for 2.9e-5, with an error of 4.8e-5.
A fix would bound the rounding of each substitution, or even every uneven matrix first, which refuses some that are solved today. Neither was built. The test is in `tests/open/test_uneven.py`.

**Test.** `test_a_faint_row_is_not_lost_in_the_rounding_of_a_huge_one` in `declared_test.py`.

**Cost.** One small task for each panel in each step. It was not timed.
