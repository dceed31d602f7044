# An exception from an opened library aborted the node

**Found by** a model trying faults that users of other systems report.

**How it showed.** A library threw, and the task's `catch` was never reached. `pthread_exit` in a task's thread did the same.

**Cause.** The program has a static unwinder and the library uses the system's. Each fills in a table of register sizes when it first walks a stack, and aborts if it is handed the other's context before that.

**Fix.** Both walk one frame at the start. The program also exports its record of exceptions in flight, so `std::uncaught_exceptions` stays right.

**Test.** `test_exceptions_cross_between_the_program_and_its_libraries` in tests/process/test_process.py.

The first plan was to link libgcc dynamically, which would have broken the promise that a machine needs only the C library. The first form of the test passed without the fix, because its program exported all its symbols.

A model reviewing the fix found that a program linked with `g++ -static` aborted before `main`. GCC then leaves out the index of the unwinding tables, and registers them in a constructor that runs after Troth's.
Programs are now linked with `--eh-frame-hdr`. The test is `test_a_wholly_static_program_runs` in tests/linking/test_compilers.py.
