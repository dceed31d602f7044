# A new keeper exited on a full disk

- **Found by** `troth-chaos medley:9102`, in the [independent check](../testing/independent-check.md). A disk filled half a second after its keeper had started with an empty folder.
- **Showed as** `cannot write to keeper.spare.new`, and a keeper that stayed down.
- **Cause.** The first greeting saves the cluster's id. Any error in it was taken for an expulsion, though later greetings are tried again.
- **Fix.** Only an expulsion stops the keeper.
- **Test.** `test_a_new_machine_joins_once_its_disk_takes_the_clusters_id`.
