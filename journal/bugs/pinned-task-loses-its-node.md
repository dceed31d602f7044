# A restore moved pinned tasks that have no place

**Found by** a model testing the core.

**How it showed.** After any restore, such tasks that had not started all ran on their machine's first node.

**Cause.** A plain task's record had no node, so it took that of the thread that restored it.

**Fix.** The record of such a task has its node.

**Test.** `Replay.APinnedTaskWithNoPlaceKeepsItsNode`, in tests/sim.

**Cost.** Four bytes in those records. Only the program that wrote a record reads it, so earlier checkpoints still load.
