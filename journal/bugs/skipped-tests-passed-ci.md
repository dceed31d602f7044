# CI passed although tests had been skipped

**Found by** a model reviewing the tests.

**How it showed.** By reading: without Slurm, ssh, FUSE, a browser or root, those tests were skipped, fault runs had no network or disk faults, and CI was green.

**Cause.** CTest does not count a skip as a failure, and some tests did not even report one.

**Fix.** Every Python test and fault run reports its skips, and `.ci/run` fails a step that had any. Its output ends with each failure's own message, and it keeps the failed tests' logs under build-logs.

**Test.** None of its own; it is part of `.ci/run`.
