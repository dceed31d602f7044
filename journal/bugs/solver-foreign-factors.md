# Factors of another matrix were accepted

**Found by** a model testing the library.

**How it showed.** With a narrow Gaussian, one site could move between `save` and `load`. The solution then had other bits than one job's.

**Cause.** The fingerprint had the boxes, the diagonal and the first row, which underflowed.

**Fix.** Version 2 of the file has a hash of every entry, or for a `smooth` operator also of the panels on the diagonal. Hashing the points would not do: a kernel of indices can hold anything.
Files of version 1 have only the old fingerprint, and are opened by it. Refinement against exact entries keeps their solutions right.

**Test.** `test_factors_are_refused_if_any_one_entry_differs` and `test_factors_in_the_first_format_still_solve` in `tests/hmatrix/kernels_test.py`.

**Cost.** One more reading of the matrix in `save` and in `load`. The last release cannot read the new files.
