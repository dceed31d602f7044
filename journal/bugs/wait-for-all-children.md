# A task that waited for all its children waited for the other nodes

**Found by** a model trying faults that users of other systems report.

**How it showed.** `while (wait(nullptr) > 0)` never ended on a machine's first node, if the machine had several.

**Cause.** The other nodes are that process's children.

**Fix.** The linker sends `wait` and its kin through Troth. In the first node, a wait for any child fails with `ECHILD` once the kernel lists only nodes.

**Test.** `test_a_task_that_waits_for_all_its_children_ends` in tests/process/test_process.py.

Nodes could be made by `clone` with no exit signal, which `wait` passes over. But that skips the handlers of `pthread_atfork`, and debuggers take such a child for a thread.

**Cost.** Such a wait looks every 2 ms, and a signal does not interrupt it. One with `WNOHANG`, or in a shared library, still sees the nodes.
