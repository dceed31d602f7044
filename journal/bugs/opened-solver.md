# A library with Troth and 4 KiB of thread-locals could not be opened

**Found by** a model testing the API.

**How it showed.** `dlopen` said "cannot allocate memory in static TLS block".

**Cause.** Troth was compiled to need a fixed place for its thread-local variables, and so for all those of the library that it was in. The search for such addresses in a coroutine's frame also knew only fixed places, so it missed the variables of any opened library, and the coroutine could then use another worker's.

**Fix.** The option is gone. Each worker lists the blocks of all modules, and lists them again when the loader's count for its thread changes.

**Test.** `test_an_opened_solver_runs_and_its_coroutines_keep_their_thread_locals` in tests/process/test_process.py. It fails with either half of the fix left out.

**Cost.** Finding the current worker is a call in a shared library, and is compiled as one in a program, although the linker then removes it.

The first version had the loader allocate every block from inside `dl_iterate_phdr`. That takes two of its locks in the opposite order to `dlopen`, so it now reads the thread's table instead.
