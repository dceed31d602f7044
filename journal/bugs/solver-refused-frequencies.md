# Resonances and coarse cells are refused, and fail a whole sweep

**Found by** nobody: it was listed as a change from 0.2.0, which accepted these inputs.

**Why it stays.** 0.2.0's answers to them were wrong, by 1,955% at a sphere's resonance (see [bem-error-estimate.md](../solver/bem-error-estimate.md)). There the equation has no unique solution, so
no solver can give one. A cell that is longer than two thirds of a wavelength cannot hold a constant density, whatever solves the system. Both are refused by frequency and cause.

A sweep could return its other frequencies, with NaN in the gaps. But a job has one state, so it would then succeed, and a script that checks only that would use the gaps. The manual
promises the failure, and `test_a_sphere_is_solved_rightly_or_its_resonance_is_named` holds it. Leaving the frequency out, or `--max-quadrature-error`, gives the rest.
