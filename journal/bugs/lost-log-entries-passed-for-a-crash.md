# Logs that were cut short or had lost a sector passed for a crash

- **Found by** the project's own documents.
- **Showed as** six confirmed writes that were gone with no error, when two logs were spoiled and the third lagged.
- **Cause.** A log ended at its first zeros, or at the end of its file, and either counted as an unfinished write.
- **Fix.** Two things show that no crash did it, and each makes that disk count as damaged:

  | Evidence | Why no crash leaves it |
  |---|---|
  | A file of under 64,000,000 bytes | etcd makes it that long before it names it |
  | After the zeros come an entry, a state and a further record | etcd syncs after the first two, and so had synced the gap |

  A log is read on past a gap, so a sound log that is as new needs no operator. And a database that has applied more than the newest log holds is used in its place, if it proves to have a later write.
- **Test.** tests/catalog/test_logs.py.
- **Wrong guess.** An earlier entry held that these disks are those of a history without the write. That is so only for the case below.
- **What failed.** At first such a database made its disk count as damaged. A model testing the fix restored a backup that had copied the logs before the databases, and it would not open.
  The advice to forget all three holders could not be followed either, since no keeper forgets itself. `status` now gives a way that works, which tests/catalog/test_advice.py follows.
- **Cost.** Each scan of a log reads 2 MiB past its end. Two logs that are cut short now wait for `troth forget`, as two wiped disks do.
- **Left, and no fix is possible.** Zeros in place of the last writes, when the member also stopped within the 100 ms before its database took them. Every byte is then as after a crash just before those writes.
