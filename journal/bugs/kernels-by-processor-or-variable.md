# Code that chose kernels by the processor or by a variable gave other bits in silence

**Found by** the model that wrote the comparison of machines.

**How it showed.** By reading: static code other than BLAS was not compared between machines, and nor were the variables that shared libraries read.

**Cause.** Neither was part of the words by which machines are compared.

**Fix.** Both are now; [comparing machines](../comparing-machines.md) has the options and the cost.

**Test.** `test_processors_are_compared_only_where_the_code_depends_on_them` in tests/process/test_process.py. The variables are in tests/launching/test_plugins.py.

Libraries in `LD_PRELOAD` are left out of the comparison of variables, since a site's profiler or clock shim would otherwise cost it machines. A preloaded BLAS is still sampled.
