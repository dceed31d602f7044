# OpenMP pinned every worker if Troth was only in a library

**Found by** a model testing programs that open solvers.

**How it showed.** With `OMP_PROC_BIND`, a direct run had one core.

**Cause.** Only a program can remove those variables before OpenMP reads them.

**Fix.** If one is still set, the first thread and each worker let OpenMP pin them, which it does once, and then take all of its places.

**Test.** `test_openmp_does_not_pin_the_workers_of_a_library_that_is_opened`, in tests/programs/process.

**Cost.** The thread that calls `troth::run` stays unpinned.
