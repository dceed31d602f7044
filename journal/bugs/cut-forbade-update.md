# The first checkpoint failed a job that updates a large buffer in place

**Found by** a model testing cuts and reclamation.

**How it showed.** Thirty steps updated one buffer of 70 MiB in a budget of 128. The job ran out of memory at its first cut, and ended well without checkpoints.

**Cause.** An input could be taken only in the epoch in which it was set. So the first step after each cut had to copy it, even when that cut was long saved.

**Fix.** An input may be taken unless a cut has yet to scan it. If one has, or is still writing the block, and a copy does not fit, the task waits for that cut (`task/cut_wait.hpp`). So does a task that frees its input and then allocates. The cut is given up if it cannot drain without the task, or has not within 2 s.

**Test.** `InPlace.ACheckpointLeavesRoomForAnUpdate`, and the two after it.

**Cost.** Such a task stands still while its machine writes one checkpoint. Other updates copy less often than before.
