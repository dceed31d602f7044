# Python waited for ever for a job that was too old to go on

- **Found by** a model testing the upgrade.
- **Cause.** Only `troth wait` looked at `too_old`.
- **Fix.** The job's future fails with the advice to rebuild. `cancel()` and `delete()` still reach the job.
- **Test.** `test_python_does_not_wait_for_one_and_can_cancel_it`.
- **Cost.** None.
