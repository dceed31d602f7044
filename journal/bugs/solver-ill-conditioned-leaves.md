# Small nuggets were called singular, and rounding passed for accuracy

**Found by** a model that fixed the solver's check, with some 700 generated systems: eleven kernels, nuggets down to 1e-9, rows or columns scaled over eight decades, and tolerances to 1e-10.

**How it showed.** Kernels with a jitter of 1e-8 were refused at any tolerance, although a dense solve is good to 1e-6. And where a dense solve is itself off by about the tolerance,
a solution could be four times the tolerance off while `error` was a tenth of that.

**Cause.** A pivot was an explicit inverse, whose rounding is 1e-16 over the nugget. That is more than the Schur complement, which is of the nugget's size. Separately, the residual's own
rounding, times the condition, came back in every correction, so the next was not ten times smaller.

**Fix.** In double precision, a leaf whose condition passes 1e5 keeps its LU factors (`pivot.cpp`). With such factors the exact residual is summed with twice the digits, so refinement can pass a dense solve.

**Test.** `test_a_nugget_that_is_only_a_jitter` and `test_rounding_in_the_residual_is_no_part_of_the_error` in `tests/hmatrix/kernels_test.py`. Of 699 generated systems, none that was called good was over its tolerance.
About one in fourteen is still refused where a dense solve would do. Those are mostly rows or columns scaled over eight decades, where the limit on `residual` is also out of reach, and step functions, whose leading blocks can be singular.

**A wrong guess.** After the fix, errors of up to 7,000 times the tolerance seemed to appear. They were the reference's, whose residuals were long doubles. With exact sums they vanished.

**Cost.** Below a tolerance of 1e-5, about ten operations for each entry and right-hand side in place of two. Ill-conditioned leaves are applied by substitution. Their pivots have one more column, in files too.
