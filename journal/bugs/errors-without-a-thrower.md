# An error did not say which task had thrown it

**Found by** models testing the client, the reports and traces.

**How it showed.** Five unread `user_error`s were not reported if a sixth with the same words was caught. A trace's critical path stopped at a
task that threw. And a promise that was dropped unset, which doomed its job, was in no `note` until the job ended.

**Cause.** A failure's parcel had no maker and no path, so the ledger paired throws and catches by their text alone. Dropped promises never reached it.

**Fix.** Failures are stamped like values, and are known by their text and maker. The ledger also keeps the first promise that was dropped while it had a future, for the note only.

**Tests.** `tests/reporting`.

**Cost.** None on a path without errors.

**Left**, in `tests/open/test_errors.py`, after a study of two designs. A third was built; see [doomed-job-runs-on](doomed-job-runs-on.md).
- A doomed job runs on. A task passes on its *first* failed input, so the error that the job ends with is known only when the earlier inputs are.
  So if an earlier input is the slow one, as in most reductions, no design can end the job sooner with the error of a run that waited. And whether a coroutine will catch an error is known only by resuming it.
- A task could pass the error on as soon as its earlier inputs are set. But a coroutine that catches it would then go on beside tasks that it had waited for until now, and each set of a value would have to look for failures.
- The agent could follow waiting tasks from the job's result to a failed value. That stops at any coroutine, which may catch the error, and most roots are coroutines. It would also read tasks that workers may be freeing, where a mistake fails a correct job.
