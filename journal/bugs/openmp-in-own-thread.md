# OpenMP used every core in a task's own thread

**Found by** a model testing the API.

**How it showed.** A direct run gave other bits than a cluster for a sum under `std::async`.

**Cause.** A shared libgomp reads its variable before any of the program's code runs, and `omp_set_num_threads` holds only for the calling thread.

**Fix.** The linker sends the program's `pthread_create` through Troth, which sets the limit in each new thread. Troth's `getenv` also answers 1 for an unset thread count, which reaches libraries' constructors.

**Test.** `test_openmp_has_one_thread_in_a_tasks_own_thread` in tests/process/test_process.py.

Setting the variable in `.preinit_array` does not last, since the C library then resets `environ`. Executing the program again would run libraries' constructors twice. One case is left, by reading: a thread that another shared library starts, under a libgomp that reads `environ` directly, in a direct run.
