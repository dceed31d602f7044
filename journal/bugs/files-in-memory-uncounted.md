# Files on tmpfs take memory that a job is promised

- **Found by** a model reviewing the keeper. It is still open.
- **Shows as** a job that gets its whole budget beside a held job's checkpoint, though the two exceed the machine.
- **Cause.** Only the job's own checkpoints are counted.
- **Tried.** [Each attempt counted](../../experiments/files-in-memory.patch) the kept files, the cache and other jobs' checkpoints as it started, and took them from its budget.
- **Why that was undone.** A model testing it found jobs that failed for memory which was free. The count had the checkpoint of the job that had just ended, and cached inputs of deleted jobs, and it lasted for the whole attempt.
  A fix needs a budget that follows the files while the job runs, and must first delete those that only save time.
- **Test.** `test_another_jobs_checkpoint_is_no_room_for_a_job` in tests/open.
