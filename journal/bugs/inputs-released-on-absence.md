# A catalog that had gone back released inputs and older results

- **Found by** a model reviewing [releases on evidence](released-on-absence.md), which had covered only results that name their life.
- **Showed as** an accepted job that failed with "every copy of the program is gone" once the right catalog was back, and a result of e7665cb deleted from every disk.
- **Cause.** A file that names no life went whenever the coordinator did not list it. So did every result, if the keeper could not list its folder just then.
- **Fix.** A keeper notes in `owners/` the life that it keeps such a file for, and removes only what it has shown to be spent: the catalog has that life, or has deleted it.
  It reports the rest as *strays*. The coordinator gives one up if it has the same file for a later job of that id, or if the file has no note and its job was deleted.
- **Tests.** tests/lives/test_lives.py, `EvidenceTest`, and tests/releases/test_releases.py, `test_a_result_of_an_earlier_version_that_the_catalog_lacks_is_not_deleted`.
- **Weighed.** Trusting only notes that were marked after the job's acceptance would leave a job bare if the cluster stops right after `submit`. Names alone cannot tell two jobs of one id.
- **Cost.** Two more syncs on each holder at a submission. A job whose coordinator died before recording it looks like one that a catalog has lost, so its inputs stay unless it is submitted again, and that job is still there or among the last 128 deleted.
  So do files of jobs that an earlier version deleted while their machine was away.

## Files stayed after a shortage of descriptors

- **Found by** a model checking histories of requests.
- **Cause.** A release that could not read a file spared it and still counted as made, so none followed. A file that could not be removed was forgotten.
- **Fix.** The answer says whether the release was complete, and the coordinator repeats it until it is.
- **Test.** `test_a_release_that_ran_out_of_descriptors_is_repeated`.
