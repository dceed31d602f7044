# Tasks' processes outlived their keeper, and piled up as zombies

**Found by** a model testing the core. Both are in 0.3.0 too.

| How it showed | Cause |
|---|---|
| A keeper was killed and started again. A task's shell went on beside that task's second run, and the job was done with 190 lines in a file of 100. | Only a node asks for a signal at its parent's death, and children do not inherit that. |
| 2,000 commands that each left a brief process behind met `ulimit -u`, and half of them failed. | The keeper adopts orphans, and reaped them only at the attempt's end. |

**Fix.** The keeper holds both ends of a pipe whose signal is SIGKILL and whose owner is the node's process group, so the kernel kills that group when the keeper dies.
A process that has left the group bears a mark of the keeper's folder, by which the next keeper there kills it before it starts anything. A thread reaps orphans as they end.

The test failed once in twenty runs, with orphans left. The keeper marked a node only after it had started, so we now set the mark before `exec`.

We thought of a sentry process, which would also reach those that have left the group. But whoever kills every `troth` kills it too.
A handler for SIGCHLD would interrupt system calls all over the keeper.

**What remains.** One that has left the group runs on while its keeper is down. Its machine has then been given up, as one that is cut off would be.

**Test.** tests/cluster/families. **Cost.** A thread, two descriptors for each domain, and one pass over /proc when a keeper starts.
