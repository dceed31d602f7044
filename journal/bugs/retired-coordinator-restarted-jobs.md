# Retiring an idle coordinator restarted a job that cannot save

**Found by** a model testing upkeep. A job with `--no-checkpoints` on another machine went back to its root.

**Cause.** A new coordinator ends every attempt. Resigning waited for such a job, but `retire` asked only whether it ran on that machine.

**Fix.** A retiring coordinator stays while any attempt runs that its leaving would cut short.

**Tests.** `test_an_idle_coordinator_waits_for_a_job_that_cannot_save`.

**Cost.** None.
