# The solver's arithmetic: thin products, Gram truncation and inverted pivots

**Problem.** At tolerance 1e-4 the mean rank is about 7, so nearly every product has a dimension of 7, and every
sum ends in a truncation. A prototype on OpenBLAS spent 13 s on 131,072 unknowns. OpenBLAS also gives different bits
on different processors.

All times are microseconds on one Zen 5 core, in cache, the best of 20 batches, at a load average of about 8.

## Products

| Shape (rows, columns, depth) | Eigen, AVX2 | Ours, AVX2 | Ours, AVX-512 |
|---|---|---|---|
| A B: 64, 64, 64 | 13.5 | 11.9 | 5.9 |
| A B: 64, 7, 7 | 0.44 | 0.29 | 0.13 |
| A B: 512, 7, 7 | 1.73 | 2.43 | 1.23 |
| Aᵀ B: 7, 7, 64 | 1.02 | 0.21 | 0.14 |
| Aᵀ B: 7, 7, 512 | 8.6 | 1.54 | 0.75 |

Eigen packs its operands, which costs more than a thin Aᵀ B does. Its AVX-512 build also rounds differently from its
AVX2 build, so one executable could use only AVX2. Our two kernels fix the order of operations for each entry, so
both widths give the same bits, and the wider is chosen at run time. A test compares them, and another runs the whole
solver under QEMU's Haswell. Eigen remains for the QR factors of tight tolerances and for geometry.

## Truncation

Four terms of rank 7, cut to rank 6:

| Rows | Eigen: two QRs and an SVD, without applying them | Gram matrices, pivoted Gram-Schmidt, applied |
|---|---|---|
| 64 | 143 | 9.8 |
| 512 | 198 | 19.1 |

Gram matrices square the condition number, so they cannot resolve much below 1e-7 of a term. They are used down to
1e-5 and QR factors below that, behind the same two calls. The test holds both to their tolerance and to within two of
the SVD's rank. At 1e-12 the whole solver's residual was 2.6e-14.

## Pivots

For 64 rows, Eigen's LU took 17 and its inverse 50. Gauss-Jordan elimination in panels of four took 25, and in panels
of eight with fixed-size copies 18. With the inverse, a leaf's L is the identity, so half of the leaf solves vanish and
the rest are products. An explicit inverse loses accuracy with the leaf's condition number. That is small for a
single-layer operator (reasoned, not measured), and the residual check would catch a loss.

## What went wrong

Near entries were first made as the one-point value plus a correction. For two triangles 1e-14 apart the two cancelled
and left noise, so a singular system looked sound and the test for it failed. Near entries are now computed directly.

A row that began with a spreadsheet's `#VALUE!` was skipped as a comment, which silently dropped a sounding. Running
the readers on re-saved variants of clean files found it. libFuzzer found nothing in 1.6 million runs.
