# `cancel()` left a job running once its future had raised `Unreachable`

- **Found by** a model reading the Python package.
- **Cause.** A future that had ended was taken for a job that had.
- **Fix.** Such a job is cancelled if the cluster answers. The future keeps its exception.
- **Test.** `test_a_job_that_was_lost_from_sight_can_still_be_cancelled` in tests/python/test_settling.py.
