# A job that began with no spare never took one

**Found by** a model testing suspected bugs. One of two machines sat out for the job's first 2 s, and 23 checkpoints then committed with one copy.

**Cause.** The spare was chosen only when an attempt began.

**Fix.** Once another machine has been usable for 3 s, such an attempt makes a final cut and starts again. It waits for a cut that passes no running task.

**Tests.** `test_a_job_that_began_with_no_spare_takes_one`.

**Cost.** One more attempt.
