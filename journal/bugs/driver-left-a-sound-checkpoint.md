# A driver's job left a sound checkpoint for its root

- **Found by** a model reading the known issues, and reproduced by another.
- **Showed as** the loss of every remote after one node was killed. The restore needed 80 MiB of a budget of 64.
- **Cause.** The rule for any job is to try from its root when a restore does not fit. An [earlier fix](driver-lost-remotes-to-a-passing-fault.md) spared a driver's job only while machines were away.
- **The same mistake.** A replay that differed from its history went to the root at once, although a task may differ only while some file is away. A part that could not be moved was given up after ten minutes.
- **Fix.** Short of memory, the job keeps its checkpoint and says what it needs. It tries again whenever machines come or go, and otherwise at intervals that double up to four minutes. It waits for a part for as long as any machine may have it.
  A replay that differs is tried for ten minutes. After that the task is not deterministic, nothing could load that checkpoint, and the driver is told of its loss.
- **Cost.** Once it has been restored, a driver's job that really needs more memory than the cluster has waits instead of failing. Nothing tells that from a restore that takes more room than the run did.
- **Test.** `last_copies_Room`, and `ADriversJobKeepsItsCheckpointWhileThatMayYetBeLoaded`.
