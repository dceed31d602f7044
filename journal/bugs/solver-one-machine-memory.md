# The H-LU ran out of memory on one machine while five were idle

**Found by** a model testing the solver.

**How it showed.** 729 small bodies, with 289 MB of factors, failed on six machines of 280 MiB.

**Cause.** The team came from a formula fitted to the seafloor, whose blocks are a third the size. It left out right-hand sides and saving, and finer factors stayed in the first team.

**Fix.** `footprint.hpp` approximates every block that eight rows meet, and allows twice that, plus the vectors and a saved copy. On seafloors the blocks are 1.17 to 1.24 times the factors, and
the peak on two machines 1.4 to 2.4 times the blocks, the most where the job is so small that the runtime's own memory counts. Finer factors choose their team again. In the library, right-hand sides that
would take a quarter of a machine use the whole team.

**Test.** `Memory` in `tests/bem/solver_test.py`. A test with 700 right-hand sides passed without the fix too, and was dropped.

**Cost.** Eight short tasks before the factoring, on clusters only. A job may spread over two machines at a size where one would just have done.

**Limit.** It is an estimate. Running out of memory ends a job, so the team cannot be widened afterwards.
