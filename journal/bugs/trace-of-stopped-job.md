# The trace of a job that crashed or was cancelled was empty

**Found by** a model testing the clients.

**How it showed.** After 390 tasks of 10 ms and a cancel, `troth trace` said that no task had run.

**Cause.** A worker wrote its records only when it had 2,048, or before a rest.

**Fix.** It also writes them once they span a millisecond, and before a task that may take that long.

**Test.** `tests/reporting`, `test_the_trace_of_a_cancelled_job_has_the_tasks_that_ended`.

**Cost.** Under `--trace`, about one more write each millisecond for each worker. The last millisecond before a crash may still be missing.
