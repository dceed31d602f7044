# A forked child saw what its parent later did to a buffer

**Found by** a model reviewing [the first fix](forked-child-writes-the-heap.md).

**How it showed.** With two nodes on a machine, a child read 2 from a buffer that had held 1 at the fork.

**Cause.** The child maps the shared heap privately, and such a mapping shows others' writes until it has written a page itself.

**Fix.** While its parent waits, the child copies all that the program can reach there: the task's frames, arguments and inputs, and the buffers and awaited values of its process. A table counts those two, if the heap is shared.
The child's new buffers come from `malloc`, since its view of the heap's free lists changes too. Under a small `ulimit -f` it replaces the pages one by one.

**Test.** `forked_snapshot`, in tests/programs/whole, has seven ways to reach the heap.

**Cost.** With several nodes on a machine, each buffer and each awaited value takes a lock and a look in a hash table, twice. A `fork` copies what its node has pinned, outside the budget, even if `exec` follows.

| Rejected | Why |
|---|---|
| Copying the whole heap | Each child would take as much memory as the job. |
| Copying only if no `exec` follows soon | It needs a thread or a signal in the child, and a child that closes its descriptors looks like one that has called `exec`. |
| Copying only the task's own buffers | A static buffer belongs to no task. |
