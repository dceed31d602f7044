# A second cluster with the same credentials and `--disk` took the first's keepers

- **Found by** a model testing the operator's tools.
- **Showed as** `delete --all` in the new cluster deleting the first's jobs.
- **Cause.** The hosts' folders are named by the credentials alone.
- **Fix.** Each notes which launcher's folder started it, and `up` from another is refused without `--restored`. So is a first `up` that finds a keeper's folder with no note. That covers a host that is added later too.
- **Test.** `DiskTest` in tests/cluster/operator/test_others_folders.py.
- **Weighed.** A name for each launcher would serve both clusters. But whoever has lost the launcher's folder gives the very same command, and would get an empty cluster with no word.
- **Cost.** One synced file on each host, once.
