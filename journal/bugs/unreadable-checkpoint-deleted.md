# Read errors that passed made a keeper delete an intact checkpoint

- **Found by** a model testing half-broken machines.
- **Showed as** "the job has lost its checkpoints" in a driver on one machine, whose disk had failed reads for 45 s. Elsewhere a job made an attempt a second while a part could not be read.
- **Cause.** After seven tries an unreadable file was deleted, so that the job would turn to the other copy, whether or not there was one. Unreadable indexes were reported as no parts at all. [Kept files](read-error-deleted-copies.md) had had the same mistake.
- **Fix.** After those tries the part is *withheld*: it stays, is not offered, and its machine says why. Another copy is used if there is one, and replaces the file. Otherwise the job waits with no attempt, while the mover that shelters its checkpoint has the file read again every 2 s.
  A driver's job waits for as long as that takes. Any other waits for as long as starting over would cost, as it does for machines that are down. A machine that withholds a part stays in the job's record, so it is not let go.
  Searches for a part that cannot be moved are attempts, and now come ever more slowly.
- **Cost.** With a bad sector in its only copy, a driver waits until it is cancelled, where it used to hear of its loss. `status` says so. A share has one more field.
- **Test.** `disks_ReadError`, `disks_IndexError`, and `AFileThatNodesCannotReadIsWithheldUntilAnotherMachineReplacesIt`.
