# Commands on a backup acted on the running original

- **Found by** a model testing clients' requests against the promises.
- **Showed as** `troth result --dir BACKUP` printing a later job's result with exit 0, and `troth down --dir BACKUP` stopping the original. `delete`, `rekey` and `retire` reached it too, and so did the original's folder reach a copy that had been started.
- **Cause.** A copy has the original's credentials, id and addresses, and a command asked for nothing more.
- **Fix.** If no keeper holds any folder in `--dir`, the client first asks the cluster where its keepers' folders are. If one of its own is elsewhere and none is here, the cluster of that folder is not running. A copy on another host may have the same path, so a keeper also notes each start in its lock file, and the client compares that with the one that runs. `--connect` skips the check.
- **Test.** tests/launching/test_copies.py.
- **What failed.** At first a keeper's redirection counted as the cluster's answer, so `result` did not go on to the stored copy. A model reviewing the fix then found that the backup of a machine that was off still passed, since the cluster names no folder for it. The folder's own note of where it last ran now stands in.
- **Cost.** A synced write when a keeper starts. Up to two more requests, from a folder whose keepers have all stopped. A shared folder that is mounted at another path, and whose locks do not show, needs `--connect`.
- **Left.** At the original's very path on another host, a copy still reaches the original if an earlier version wrote it, or if it was taken while its keeper ran and that has not been restarted. Nothing in it differs from a shared folder whose locks do not show. See tests/open/test_backups.py. While its keeper is off, a copy on another host cannot be told from a folder that was moved.
