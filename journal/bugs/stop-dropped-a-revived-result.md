# `down` deleted the result of a job whose deletion was undone

- **Found by** a model testing the operator's tools.
- **Showed as** a done job with no result, messages or emitted files after a plain `down`. The job had been deleted, and brought back by a snapshot of the site's etcd while its keepers ran.
- **Cause.** A stopping keeper deletes the files of every job that its process has heard to be deleted. Nothing took a job off that list, since a restore was thought to restart the keepers.
- **Fix.** A job leaves the list when the coordinator of a later term lists it, or has one of its files kept. Folders now hear of every job that is back, and not only of those that are done. `down` waits for that.
  So stopped folders also give the emitted files of such a job.
- **Test.** tests/cluster/account/test_revivals.py.
- **Cost.** `down` can take two more round trips just after a change of coordinator.
