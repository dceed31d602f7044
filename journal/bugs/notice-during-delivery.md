# A run let go of its job before the user had the result

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** a job that started from its root after SIGTERM had come while its result was being written.
- **Cause.** The ending was noted, and the keepers' copies of emitted files given up, before the delivery or whatever became of it.
- **Fix.** Both wait until the result and every file are written. Keepers whose checkpoints outlive them leave an ended job's to the command.
- **Test.** `test_the_work_stays_until_the_user_has_the_result`.
- **Cost.** The next run repeats the work since the last checkpoint.
