# Refinement stopped making its blocks finer, and went on trusting them

**Found by** a model testing the solver's library above 65,536 points.

**How it showed.** A smooth, ill-conditioned kernel was 98 times its tolerance off, with an `error` under the tolerance. With 100 points fewer it was right.

**Cause.** The residual's blocks have a least tolerance of 1e-13. From there each step used the same blocks, so refinement converged to the solution of the compressed matrix, and its corrections could not see the difference.

**Fix.** A step whose blocks cannot be a hundred times finer than the last one's reads every entry.

**Test.** `hmatrix_smooth`: 4.4 times the tolerance before, and 0.49 after. Its first form failed with the fix too, since a solution of one sign has a large load, whose rounding alone was twice the tolerance.

**Cost.** N² kernel calls for each such step: from the fifth at the default tolerance, and from the third at 1e-9. The test takes 40 CPU seconds. Not timed at larger sizes.
