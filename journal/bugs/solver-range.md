# Range was checked in three ways, and in `troth-bem` not at all

**Found by** a model testing the solver, and one testing the Python client.

**How it showed.** Loads of 4e-318 were 2.4e-3 off with `error=2.9e-05`, and loads of 1e307 were "singular". Products came as zeros or NaNs with no error. `1 + 1e-300j` was refused, as was any column below 1e-280. A long double of 1e-400 was solved as zero.

**Cause.** Each caller had its own threshold, zero passed them all, and Python split a complex column before the service saw it.

**Fix.** `scaling.hpp` moves each column into a safe range by a power of two, and measures what moving the result back rounds away. The library, the service and `troth-bem` all use it. The service splits complex columns itself. Python refuses only what it cannot turn into doubles.

Scaling every column to a size of 1 would lose the loads of rows that are far smaller than the rest, so a column moves no further than it must.

**Tests.** `Range` in `trust_test.py`, `Small` in `declared_test.py`, and `ServiceTest`.

**Cost.** One copy and a few passes over each array.
