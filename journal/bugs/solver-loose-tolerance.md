# A loose tolerance failed where a tight one worked

**Found by** a model testing the library.

**How it showed.** A kriging matrix was "singular" at 1e-4 and solved at 1e-6.

**Cause.** After factoring again, refinement's product started from the user's tolerance, so it was rougher than the new factors and spoiled a right solution. Factoring also stopped
six digits below the tolerance, so a loose one never reached the factors that a tight one did.

**Fix.** The product starts from the factors' tolerance, and factoring goes on down to 1e-12.

**Test.** `test_a_loose_tolerance_solves_what_a_tight_one_does` in `tests/hmatrix/kernels_test.py`.

**Cost.** A singular system is factored four times at the default tolerance before it is refused, not three.
