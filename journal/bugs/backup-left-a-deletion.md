# Stopped folders called a restored result deleted

- **Found by** a model testing the operator's tools.
- **Showed as** "has only the result of a job that was deleted", after a backup from before the deletion was copied over the folders.
- **Cause.** A folder got its file `deleted` only at the first deletion. An earlier backup lacked it, and so left the later one in place.
- **Fix.** A keeper writes the file when it starts. With an earlier release's backup the cluster must still run once.
- **Test.** The last of tests/cluster/account/test_stopped_pasts.py.
- **Cost.** One synced write in the background at a keeper's first start.
