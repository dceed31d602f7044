# A stopped cluster gave the result of a cancelled job

- **Found by** a model checking histories of requests.
- **Showed as** exit 0 from `result`, after `cancel` and `down` of a job that was waiting for its second copy.
- **Cause.** The first copy stayed until the next release, and a stopped cluster gives out any result that it keeps.
- **Fix.** The record names the discarded result, and `cancel` has every machine note it before it returns.
- **Test.** tests/limits/test_room.py, `test_a_stopped_cluster_gives_no_result_for_a_job_that_was_cancelled_with_one_copy`.
- **Cost.** One call to each machine, for such a job only.

## A job that was not yet done

- **Found by** the same model.
- **Showed as** exit 0 from `result` on a stopped cluster, for a job that was waiting for its second copy.
- **Cause.** Any kept file counted.
- **Fix.** The first copy has a synced mark beside it until the second is synced, and the reader passes over marked copies. The mark goes before `done` is recorded, so a done job is never refused.
- **Test.** `test_a_stopped_cluster_gives_a_result_only_once_it_has_had_both_copies`, in the same file.
- **Cost.** One more call and two more syncs at each job's end, on several machines.
- **Left.** Between both copies being synced and the catalog's write, a stopped cluster gives the result. Two disks cannot change at once, and in the other order it would refuse a job that is done.
