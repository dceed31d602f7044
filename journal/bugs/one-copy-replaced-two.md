# A cut with one copy replaced a checkpoint with two

- **Found by** models writing tests of the known issues.
- **Showed as** a job that started from its root after one machine was lost. The other of two machines had sat out with a full disk, or a coordinator that reached only a site's etcd had run the job alone.
- **Cause.** An attempt on one machine with no spare committed its cuts like any other, and every machine then deleted the checkpoint before.
- **Fix.** While the cluster has other machines that are not retiring, such an attempt is *lone* and its cuts are [young](../recovery/young-cuts.md). So it repeats no more after a restart than it did, and the checkpoint stays to fall back on.
  No wait would bring a lone cut's copies, so it ends a hold or a drain at once. A job that does not run has that cut copied, and then promoted, as soon as two machines can keep it.
  A job's first cut replaces nothing, and commits. A driver's does not, since the driver would forget the calls that it can still send again.
- **Rejected.** Abandoning lone cuts is less code, but a job beside a full disk would save nothing for hours.
- **Cost.** The lone machine keeps one more cut. A driver's log waits for a second copy, as a result does. `troth run --resume` goes by the checkpoint, and so repeats what was done alone.
- **Left.** A group has no young cuts, and its partners are its job's machines. So a group whose job has one machine still has one copy.
- **Test.** `last_copies_LoneMachine` and `last_copies_LoneCoordinator`.
