# A deleted job's leftovers reached the next job of its id

- **Found by:** a model checking histories of requests; one testing the core found the late copy.
- **How it showed:** A cancelled job's slow preparation deleted the next job's working folder, logs and checkpoints. A keeper that
  woke from a pause copied the old job's checkpoint files in among the new job's, which was done with the old answer.
- **Cause:** Folders and checkpoint copies were named by id and attempt number, and preparation ran in no order with what followed
  it.
- **Fix:** Each working folder has a random name. Logs and checkpoints are claimed on the janitor's thread, in the board's order,
  before the slow fetch. A checkpoint file is accepted only under the attempt's token. Logs are written through a descriptor of
  their folder.
- **Test:** tests/attempts/test_attempts.py, `LifeTest`; checkpoint_store_test.cpp, `ALateCopyOfADeletedJobLeavesNoFile`.
- **Cost:** An attempt's start waits for deletions that are under way.
