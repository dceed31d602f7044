# Additions to [bem-arithmetic.md](../../solver/bem-arithmetic.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Floats

The factors were stored as floats and widened for each product. That copy was 27% of one worker's time, because it took every cache miss with nothing to overlap.
Products, triangular solves and the last step of a large truncation now run in single precision on the stored entries. Gram matrices, cross approximation, the inversion of
pivots and refinement's residual stay in double. A product whose inputs or result lie outside 1e-15 to 1e15 is done again in double. The reported error at 524,288 unknowns stayed at 4.0e-5, and one
worker's time at 131,072 fell by about a quarter (single runs, not side by side).

The first version narrowed a truncation's coefficients even where it then worked in double, which flushed those of terms near 1e45 to zero. The library's test of scales found it.

## The same bits everywhere

Executables from different compilers may differ from each other. For one executable:

| What could change a bit | What prevents it |
|---|---|
| The order of sums | It follows from the indices of the blocks, never from arrival. |
| Fused multiply-adds and vector width | It is built with `-march=x86-64-v3 -ffp-contract=off`. The AVX-512 kernels do the AVX2 kernels' operations in the same order. |
| The C library's `sin`, `cos`, `exp`, `log` and `atan2` | The solver has its own, in `apps/bem/numerics/elementary.hpp`. |
| Eigen's choice of block sizes from the cache | `EIGEN_NO_CPUID`. |
| Alignment | Buffers are 64-byte aligned on every node, and the kernels do not depend on it. |

## Against hmat-oss

Version 0.2.0, which did not refine its solutions, on one core at 131,072 unknowns, against Debian's hmat-oss 1.8.1 with OpenBLAS (`bench/hmat_oss/compare`). These are CPU
seconds of single runs, side by side on a loaded machine.

| Solver | Seconds | Residual |
|---|---|---|
| `troth-bem` | 14.8 | 7.7e-6 |
| hmat-oss, leaves of 128, η = 4 | 35.4 | 2.5e-5 |
| hmat-oss, leaves of 64, η = 4 | 54.0 | 4.5e-5 |
