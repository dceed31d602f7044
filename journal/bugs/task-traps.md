# A task's floating-point traps fired in the runtime

**Found by** a model testing the API.

**How it showed.** Nodes died of SIGFPE with no task named, and a correct job failed.

**Cause.** The mode was set before each task and never put back. The runtime also ran under the task's traps inside `spawn` and the like, and its progress thread under those of `main`.

**Fix.** Traps are masked in every call that may schedule, send or wait, after each task, and in the thread that calls `run`.

**Test.** `test_traps_never_fire_in_the_runtime` in tests/process/test_process.py.

**Cost.** Each such call reads the mode, which takes about 15 cycles.
