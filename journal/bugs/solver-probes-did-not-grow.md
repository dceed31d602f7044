# A faint column went unnoticed if the factors were better than floats

**Found by** a model testing the library. 0.3.0 has it too.

**How it showed.** A system of three unknowns with uneven rows and columns came back 24% off, with an error of 0.

**Cause.** With rough factors, residuals are summed in plain doubles [until a probe grows](solver-faint-column.md). That counts on the factors' own rounding to make one grow. Blocks on the diagonal are in doubles, so a nearly diagonal matrix had too little of it.

**Fix.** While the sums are plain, the probes' residuals are given a float's rounding.

**Rejected.** Exact sums for every solve. They would change the bits of solutions that are right, and slow a solve of many loads.

**Test.** `test_a_faint_column_is_noticed_by_factors_that_are_better_than_floats` in `declared_test.py`.

**Cost.** A copy of the residual in each such step. Of 9,500 drawn uneven systems, this fix and [the other](solver-lost-faint-row.md) changed the bits of 58 right solutions.
