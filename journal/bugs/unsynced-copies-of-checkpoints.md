# A copy of a checkpoint counted although it had never reached its disk

- **Found by** a model testing half-broken machines, with a disk that fails below the page cache.
- **Showed as** a driver that could not go on after one machine was lost. The partner's disk had failed large writes for 8 s, long before. Fifteen checkpoints had committed since, with no note.
- **Cause.** A partner never synced the copies of a running attempt, so nobody collected the kernel's error. Later cuts reused the file, since its size was right.
- **The same mistake.** Linux reports a failed write to one sync only. The sync of inherited parts swallowed its error, and the first cut then synced the same files with success. A node links a file of evicted values into each cut under a new name, so a second cut could succeed with the file that had failed the first.
  A connection that had broken could also put an unsynced file in the place of a synced one.
- **Fix.** A partner syncs a part's new files, then writes and syncs its index, and only then answers. A failed sync is remembered by inode. A partner asks for such a file again, and a saver ends its attempt.
  Inherited parts need no sync any longer, so that one has gone.
- **Rejected.** Syncing behind the commit costs no delay, but a commit deletes the checkpoint before it, so a copy that fails afterwards leaves one where there had been two. Deleting a file whose sync fails needs no memory, but a flush can fail on a file that is sound and is the last copy.
- **Cost.** Each disk now writes its partner's short-lived files too, which used to die in the page cache. That is up to twice the bytes. A commit waits for three more syncs and one for each new file, whose writing begins as it arrives.
  Three `small` H-LU systems on three stand-ins that shared four cores and a disk, with a cut every 100 ms, ran 831,000 tasks in 39 s. Two runs of 7705ebcd ran about 855,000. That is one run on a busy host, and other changes lie between the builds. It has not been measured on real machines.
- **Test.** `disks_WriteError`, and `AFailedSyncIsRememberedUnderEveryNameOfTheFile`.
