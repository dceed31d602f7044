# Going on from a snapshot deleted the result of a job that was running in it

- **Found by** a model testing the operator's tools.
- **Showed as** the job failed, since its program had been released, and then both copies of its result went.
- **Cause.** A result was spared only if the catalog lacked its job. This catalog had the job, and had never heard of the result.
- **Fix.** A result that is not wanted goes only if its job is done, cancelled or deleted. `troth result` reads the others once the cluster is stopped.
- **Test.** tests/keepers/test_site.py, `test_a_snapshot_from_while_a_job_ran_does_not_cost_its_result`.
- **Cost.** The result of an attempt that was cut short while it was being copied stays until its job is done, or if that fails, until it is deleted.

## The job was reported as failed

- **Cause.** Its inputs were gone, and the coordinator never looked for a result.
- **Fix.** A job from the catalog whose inputs are gone takes up a result of its life, which machines report as a [stray](inputs-released-on-absence.md). It has passed its audits, or it would not have been kept.
  The job fails only when every machine that is up has answered, and none has been down for under ten minutes.
- **Tests.** The one above, and `test_a_job_that_was_queued_in_a_snapshot_waits_for_the_machines_that_have_its_result`.
- **Tried.** The first version forgot a result that was still being copied at the next release, since a wanted file is no stray. A model's review found that.
- **Cost.** Its figures are those that the snapshot had. If its inputs are still cached, it runs again instead. A job whose inputs are really lost may take ten minutes to fail while a machine is down.
