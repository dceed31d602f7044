# A catalog from before an upgrade deleted a later job's result

- **Found by** a model testing the operator's tools.
- **Showed as** both copies of a result of e7665cb gone, after a site's etcd went back to a snapshot from before the upgrade. Where the files stayed, a stopped cluster said that the job was deleted.
- **Cause.** An earlier version's job gets its life from its place in the queue, and those versions used a place again after a deletion and an election. The snapshot gave that life to another job. It also replaced each folder's list of standing results.
- **Fix.** The catalog records the reign that first named such lives, and a keeper's note of one counts only under that name. A folder keeps the results that stood under another, until their id is used again.
- **Test.** tests/releases/test_releases.py, `test_a_catalog_from_before_the_upgrade_spares_a_result_whose_place_it_gives_another_job`.
- **Weighed.** A life made from the time of submission would not join into runs, and 20,000 deletions would not fit one record.
- **Cost.** A job that runs in such a snapshot, and whose inputs are gone, fails and does not take up its result, which stays on the disks.

## A deleted job came back under another life

- **Found by** the same model, which killed the coordinator during `troth delete`.
- **Cause.** The deletion was recorded and the record not yet erased. The next coordinator took the deleted life for another job's, and gave this one a new life.
- **Fix.** A deleted life that is the latest of the same id is that job's.
- **Test.** `test_a_deletion_that_was_recorded_just_before_its_coordinator_died_is_finished`.
