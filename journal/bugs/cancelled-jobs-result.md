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

## A job that had both copies, and was not yet recorded

- **Found by** the model that wrote the fix above.
- **Showed as** exit 0 from `result` on a cluster that had stopped between the second copy and the catalog's write, which a stalled catalog stretches for as long as it stalls.
  The bytes were a whole, audited result, so for deterministic tasks they were right. But the job ran again at the next start. One that reads the clock then ended with another result, and it could be cancelled without the catalog knowing which file to discard.
- **Cause.** The catalog first heard of a result in the write that made the job done.
- **Fix.** The record names the result, with its figures, before any machine keeps it. A later coordinator looks for that file before it starts an attempt, and ends the job with it.
- **Test.** In the same file, `test_a_result_that_a_stopped_cluster_gave_before_it_was_done_is_the_jobs_result` and `test_a_job_that_ends_while_the_catalog_is_stalled_leaves_no_result`.
- **Weighed.** Marks that stay until `done` is recorded would refuse a job that is done, after a stop in between. Taking up any stray result needs no write, but loses the report's figures.
- **Cost.** One more write to the catalog for each job. If the coordinator changes while a result is copied, the queue waits for the machines' lists of files, for 15 s at most.

## Another attempt's copy hid the result

- **Found by** a model reviewing the fix above.
- **Showed as** two results for one job, with every machine up, after an earlier attempt had left a first copy.
- **Cause.** The coordinator looked only at the first file of that job that a machine reported.
- **Fix.** It looks for the hash in the record. Where a catalog has gone back and has none, it prefers a copy with no mark, and takes a marked one only once every machine that is up has answered.
- **Test.** `test_the_first_copy_of_another_attempts_result_does_not_hide_the_one_that_was_given`. The preference has no test.

## The machines with the result started late

- **Found by** the same review, in which they started 8 s after the others.
- **Cause.** The coordinator looked only on machines that were up.
- **Fix.** While two or more machines have not been seen since the cluster started, the job waits, and others pass it. A result that was given out has two copies, so one missing machine hides nothing.
- **Weighed.** Waiting for any machine that is down would stall a job whenever its coordinator dies with the first copy. With no limit, two machines that are gone would stall a deterministic job that could give the same bytes.
- **Cost.** Such a job can wait ten minutes for a result that was never kept.
- **Undone.** One lost copy, or `forget`, still gave two results. [The later fix](given-before-recorded.md) needs no wait.
