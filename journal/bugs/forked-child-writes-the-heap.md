# A task's child wrote to its parent's variables and buffers

**Found by** a model testing the core.

**How it showed.** With two nodes on a machine, a coroutine that forked two tools got their exit codes wrong, and a child's dry run changed its parent's buffer.

**Cause.** The nodes share their heap, so a child shared it too. Even the 0 that `fork` returns went into the parent's frame.

**Fix.** The heap is a file in memory, which a child maps privately. It copies the running coroutine's frames while its parent waits.

**Test.** `forked_children`, in tests/programs/whole.

**Cost.** One descriptor, and a coroutine's `fork` waits for its child to start.

It left a child [seeing its parent's later writes](forked-child-sees-later-writes.md).
