# A program with a static OpenBLAS could crash before main

**Found by** `process_test`, once, on a loaded host.

**How it showed.** SIGSEGV in 26 of 21,000 starts, with twelve at once on four cores.

**Cause.** OpenBLAS had started its threads, which call `getenv`. Troth's `setenv` of the counts of threads freed the array that they were reading.

**Fix.** Troth makes a new array, and leaves the old one alone.

**Test.** `early_thread`, in tests/programs/whole.

**Cost.** None.
