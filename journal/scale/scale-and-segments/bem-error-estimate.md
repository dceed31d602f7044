# Additions to [bem-error-estimate.md](../../solver/bem-error-estimate.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## After a refactoring

Rougher factors made a test at tolerance 1e-2 factor again, at 1e-5, and it then reported 8e-5 for a true error of 5.6e-4. Refinement had started from the user's tolerance, so its
residual was rougher than the new factors, and the correction added the error that it claimed to remove. It now starts from the factors' tolerance. The first guess, that cross
approximation had missed something, was wrong: the error kept four digits when the factors changed.
