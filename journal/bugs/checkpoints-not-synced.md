# A power cut everywhere could send a long job back to its root

- **Found by:** the project's own manual, which admitted it.
- **How it showed:** Not reproduced with a real cut. A commit deleted the older checkpoint while the newer was only in the page
  cache.
- **Cause:** Nothing in a checkpoint was synced.
- **Fix:** Each machine syncs its own parts before it calls them safe. One machine's loss is still
  covered by the copies, which are not synced.
- **Test:** tests/attempts/test_attempts.py, `SyncTest`, which watches the keeper's system calls.
- **Cost:** Each checkpoint waits for the disk before it commits. Tasks go on meanwhile. Not measured on the main
  workload.
- **Tried:** At first only jobs over a minute old were synced, which left younger ones, and those on a machine whose clock is slow, as they were. A part whose
  every copy is away for longer than the job waits is still given up, since waiting has no bound.
