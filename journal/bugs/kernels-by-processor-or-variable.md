# Code that chose kernels by the processor or by a variable gave other bits in silence

**Found by** the model that wrote the comparison of machines.

**How it showed.** By reading: static code other than BLAS was not compared between machines, and nor were the variables that shared libraries read.

**Cause.** Neither was part of the words by which machines are compared.

**Fix.** Both are now; [comparing machines](../placement/comparing-machines.md) has the options and the cost.

**Test.** `test_processors_are_compared_only_where_the_code_depends_on_them` in tests/process/test_process.py. The variables are in tests/launching/test_plugins.py.

Libraries in `LD_PRELOAD` are left out of the comparison of variables, since a site's profiler or clock shim would otherwise cost it machines. A preloaded BLAS is still sampled.

A model reviewing the fix found that variables about the machine were known by their first or last letters, which let `TEMPLATE_KERNEL`, `HOST_ARCH` and `THIRD_CODEPATH` escape.
They are now listed in full, and a name that ends in `PATH` or `DIR` is passed over only while its value is a path. The test is `test_only_variables_about_the_machine_may_differ`.

**The program's own variables.** A static library's reads cannot be told from the program's, and these were at first compared only if the name spoke of kernels. A model reviewing that got a mixture through `HASTE`.
After linking, a task that picks a kernel by `HASTE` and one that picks its database by `DATABASE` are the same instructions, so only the user can tell them apart.
Every name is now compared unless `TROTH_MAY_DIFFER` lists it. Reads in a program that is wholly static were passed over, and now count. If reads are too many to list, or a name too long, the whole environment is compared.
The test is `test_the_programs_own_variables_must_agree`. It replaces one that let `DATABASE` differ unlisted.

A model reviewing this got a mixture from a `main` that unset a variable after reading it, and a failed job from tasks that set their own. The values compared are now those that the process began with.
It also lost a job whose logger read `COLORTERM` to a restart from another terminal, so the variables of a login or a service may differ too.

**Cost.** A program that reads a setting of its machine's, other than a path or a name such as `HOSTNAME`, now fails by name or loses machines until the setting is listed.

**Weighed.** Link order does not mark where a static library begins, since sections are sorted by kind. Giving every node the first machine's value would change a program's settings in silence.

**Left** until [the environment was recorded](../interfaces/recorded-environment.md). A search of `environ` is plain reads of memory, which nothing can observe. Comparing whole environments would refuse nearly every cluster.
A guard page under the strings would show a search, but not which name it sought, and the C library's own searches would touch it too. Seeking each name in the program's bytes would miss one that is built, and refuse jobs for a common word.
