# `down` and `up` lost what the running attempt had spent

- **Found by** a model testing the clients.
- **Showed as** 7.1 s of CPU and 276 MB becoming 0.06 s and 0, in the report and the metrics, although a checkpoint had been committed.
- **Cause.** An attempt's tally reached the catalog only once it had ended. Until then it was in the keepers' memory.
- **Fix.** Every write of a job's record has the running tally, and one is made at least every 30 s. The next coordinator takes the greater of that and what the keepers remember.
- **Test.** tests/overview/test_overview.py, `test_what_a_job_has_spent_outlasts_a_stop_of_the_whole_cluster`.
- **Cost.** At most one more write in 30 s for each running job.

## What was spent since the last write

- **Fix.** `troth down` first has the coordinator write every running job's record.
- **Test.** `test_down_records_what_a_job_has_spent_since_its_last_checkpoint`.
- **Cost.** One round trip and one write, if a job runs.
- **Left.** Keepers that all die, or are all signalled at once, lose up to 30 s: tests/open/test_coordinator.py. Ending that needs a synced write before each figure is shown.
