# A stopped cluster gave the result of a cancelled job

- **Found by** a model checking histories of requests.
- **Showed as** exit 0 from `result`, after `cancel` and `down` of a job that was waiting for its second copy.
- **Cause.** The first copy stayed until the next release, and a stopped cluster gives out any result that it keeps.
- **Fix.** The record names the discarded result, and `cancel` has every machine note it before it returns.
- **Test.** tests/limits/test_room.py, `test_a_stopped_cluster_gives_no_result_for_a_job_that_was_cancelled_with_one_copy`.
- **Cost.** One call to each machine, for such a job only.
- **Left.** A cluster that stops between keeping a result and recording `done` gives it out too. It has passed its audits, and refusing it would need a second synced write on each holder, without which a done job's result would be refused instead.
