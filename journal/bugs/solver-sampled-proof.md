# Checks of a smooth kernel sampled as its factors did

**Found by** a model testing the library with a Gaussian of short range.

**How it showed.** On 66,000 points a solve was 110 times past its tolerance, with `is_proved` true. On 20,000 it was refused as singular. Factors of a matrix that differed only far from the diagonal were loaded.

**Cause.** An analytic kernel may have all of a far block in a few entries. The factors, the finer factors, the proof's reference and refinement's residual all missed the same ones. The fingerprint had only the panels on the diagonal.

**Fix.** `smooth` now affects only the first factors. Proofs, residuals, fingerprints and finer factors read every entry. `troth-bem` itself [followed later](solver-sampled-residuals.md).
Its proof reads every entry too.

Each bound also came from 16 probes, and was too low with a chance of 1e-5. With 32 that is 2e-14. No such failure was ever seen, so no test shows it.

**Limit.** A file that an earlier release saved for a smooth kernel has only the old fingerprint. Its factors are now [tried on every row](solver-old-fingerprints.md).

**Tests.** `declared_test.py`.

**Cost.** Above 65,536 points, a smooth kernel's proof or unproved solve takes time as N². So do `save` and `load` at any size. Every proof has twice the probes.
In one run each on four cores, the Gaussian on 66,000 points took 13.4 s for 4.7, and serving a sphere of 81,920 cells began after 10.3 s for 5.6.
