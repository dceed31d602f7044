# After a snapshot, a stopped cluster called a job deleted that was not

- **Found by** a model testing the operator's tools.
- **Showed as** "was deleted" for a result that the snapshot lacked, if an earlier job of its id had been deleted. And for a job that was deleted after the snapshot, and had then been done again.
- **Cause.** Any deletion of the id counted as a [later job's](lost-jobs-result.md). And deletions were struck only in a keeper's first release, when the job still ran.
- **Fix.** A keeper tells each new coordinator which deletions it knew. One of those, of a life that sorts earlier, supersedes nothing. One that the catalog has as a job is struck when that job is done.
- **Test.** tests/keepers/test_site.py, `StoppedAfterSnapshotTest`.
- **Weighed.** The order of lives alone would not do, since terms go back with the snapshot.
- **Cost.** The first answer to a release carries the list of deleted lives.
