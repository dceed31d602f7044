# A direct run with a static OpenBLAS died of SIGSEGV

**Found by** a model testing the API.

**How it showed.** 19 of 20 runs died before `main`, with no message.

**Cause.** Troth's constructor called `openblas_set_num_threads` before OpenBLAS's own had run, which started its threads too early.

**Fix.** It is called only if OpenBLAS already has several threads. A static one reads the variable later.

**Test.** `test_a_static_openblas_starts_with_one_thread` in tests/process/test_process.py.
