# A catalog that had gone back released inputs and older results

- **Found by** a model reviewing [releases on evidence](released-on-absence.md), which had covered only results that name their life.
- **Showed as** an accepted job that failed with "every copy of the program is gone" once the right catalog was back, and a result of e7665cb deleted from every disk.
- **Cause.** A file that names no life went whenever the coordinator did not list it. So did every result, if the keeper could not list its folder just then.
- **Fix.** A keeper notes in `owners/` the life that it keeps such a file for, and removes only what it has shown to be spent: the catalog has that life, or has deleted it.
  It reports the rest as *strays*. The coordinator gives one up if it has the same file for a later job of that id, or if the file has no note and its job was deleted.
- **Tests.** tests/lives/test_lives.py, `EvidenceTest`, and tests/releases/test_releases.py, `test_a_result_of_an_earlier_version_that_the_catalog_lacks_is_not_deleted`.
- **Weighed.** Trusting only notes that were marked after the job's acceptance would leave a job bare if the cluster stops right after `submit`. Names alone cannot tell two jobs of one id.
- **Cost.** Two more syncs on each holder at a submission. Files of jobs that an earlier version deleted while their machine was away stay.

## Files stayed after a shortage of descriptors

- **Found by** a model checking histories of requests.
- **Cause.** A release that could not read a file spared it and still counted as made, so none followed. A file that could not be removed was forgotten.
- **Fix.** The answer says whether the release was complete, and the coordinator repeats it until it is.
- **Test.** `test_a_release_that_ran_out_of_descriptors_is_repeated`.

## Inputs of a submission that was never recorded stayed

- **Found by** a model checking histories of requests.
- **Cause.** A job whose coordinator died before recording it looked like one that a catalog has lost.
- **Fix.** The note is written before the files, and says that the job is not yet accepted. Once it is recorded the coordinator has that struck, and only then answers the client, or after 400 ms.
  Files whose note still says so go if a confirmed coordinator does not have their job.
- **Test.** `test_the_inputs_of_a_submission_that_was_never_recorded_go`.
- **Weighed.** A record of the intent in the catalog would be in backups too, and would there speak against a job that was accepted a moment later.
- **Cost.** A round trip and two more syncs on each holder at a submission. If a holder misses that call and the next try to copy, and the catalog then goes back, its copy goes.
