# Code that chose kernels by the processor or by a variable gave other bits in silence

**Found by** the model that wrote the comparison of machines.

**How it showed.** By reading: static code other than BLAS was not compared between machines, and nor were the variables that shared libraries read.

**Cause.** Neither was part of the words by which machines are compared.

**Fix.** Both are now; [comparing machines](../comparing-machines.md) has the options and the cost.

**Test.** `test_processors_are_compared_only_where_the_code_depends_on_them` in tests/process/test_process.py. The variables are in tests/launching/test_plugins.py.

Libraries in `LD_PRELOAD` are left out of the comparison of variables, since a site's profiler or clock shim would otherwise cost it machines. A preloaded BLAS is still sampled.

A model reviewing the fix found that variables about the machine were known by their first or last letters, which let `TEMPLATE_KERNEL`, `HOST_ARCH` and `THIRD_CODEPATH` escape.
They are now listed in full, and a name that ends in `PATH` or `DIR` is passed over only while its value is a path. The test is `test_only_variables_about_the_machine_may_differ`.

A static library's reads cannot be told from the program's own, and a program may rightly want a setting of its machine. So these are compared only if the name belongs to a numerical library, or speaks of kernels or instructions.
The test is `test_the_programs_own_variables_must_agree_if_they_name_kernels`. Other names still escape; see tests/open/test_process_habits.py.

**Why the rest stays open.** After linking, a task that picks a kernel by `HASTE` and one that picks its database by `DATABASE` are the same instructions, and machines differ in both. To compare every name
fixes the first and fails the second, a correct program that ran before, which that test guards. Link order does not mark where a static library begins, since sections are sorted by kind.
Marking the files that include Troth's header would miss libraries that are only headers, and would fail a program that reads its settings in another file.
