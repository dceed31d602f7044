# Factors of an earlier release loaded for another matrix

**Found by** a model testing the library, with one plate's normals reversed.

**How it showed.** A file that 180993d5 saved for a `smooth` kernel, or e7665cb for any, loaded for a matrix that differed only far from the diagonal. The solution met its tolerance, with other bits than one job's.

**Cause.** Those files have no hash of the far entries.

**Fix.** `fit.hpp` solves for eight random loads, and finds each row's residual from every entry. Factors that miss their tolerance there are compared with new ones that are sampled as they were, and are refused if they are four times worse.
All of 65 files that 180993d5 saved, for six kernels, six kinds of points and tolerances from 1e-2 to 1e-12, still load.

**What cannot be known.** With one far entry raised by 0.01, 180993d5 saved the very same bytes in two of three tries, since no sample met it. Such a file is that matrix's own too, and so it loads.

**Wrong guess.** That meshes should be tried likewise. Their old factors hold the [wrong entries of thin triangles](solver-thin-triangles.md), and must still load. Their fingerprints already fix each cell's place and size.

**Test.** `test_factors_of_earlier_releases_are_refused_if_far_entries_differ` in `declared_test.py`.

**Cost.** Loading such a file reads the matrix two or three times more, and may factor it. Saving it again ends that.
