# A task that waited for all its children waited for the other nodes

**Found by** a model trying faults that users of other systems report.

**How it showed.** `while (wait(nullptr) > 0)` never ended on a machine's first node, if the machine had several.

**Cause.** The other nodes are that process's children.

**Fix.** Troth has its own `wait` and its kin. In the first node, a wait for any child fails with `ECHILD` once the kernel lists only nodes.

**Test.** `test_a_task_that_waits_for_all_its_children_ends` in tests/process/test_process.py.

The first form used the linker's `--wrap`. A model testing it found that this also captured a program's own global named `wait`, and gave a wrong answer. The functions are now weak, so the program's name wins
(`test_a_program_keeps_its_globals_that_are_named_as_calls`). It also found that polling with `WNOHANG` still never ended, and that a wait which polled in its turn was deaf to signals.

A third model found that a weak `wait` still captured a shared library's own, and kept the linker from an archive's. `wait`, `wait3` and `wait4` now each have an object file, which is linked only
if something before Troth calls that name (`test_a_library_keeps_its_globals_that_are_named_as_calls`). That brought the hang back for shared libraries, as a fourth model found.
So the first node now points their imports of these names at Troth's functions, if the names mean the C library's (`test_a_shared_library_that_waits_for_all_its_children_ends`).
A library that a task opened still waited. The C library's own table of symbols is now changed too, so whatever is bound later finds Troth's functions (`test_any_other_library_that_waits_for_all_its_children_ends`).
A program that itself uses a library's variable of such a name must name that library before Troth.

Nodes could be made by `clone` with no exit signal, which `wait` passes over. But that skips the handlers of `pthread_atfork`, and debuggers take such a child for a thread.

**Cost.** Such a wait first reads a list for each thread. If another thread then takes the last child, it waits for the nodes as before.
