# Going on from a snapshot deleted the result of a job that was running in it

- **Found by** a model testing the operator's tools.
- **Showed as** the job failed, since its program had been released, and then both copies of its result went.
- **Cause.** A result was spared only if the catalog lacked its job. This catalog had the job, and had never heard of the result.
- **Fix.** A result that is not wanted goes only if its job is done, cancelled or deleted. `troth result` reads the others once the cluster is stopped.
- **Test.** tests/keepers/test_site.py, `test_a_snapshot_from_while_a_job_ran_does_not_cost_its_result`.
- **Cost.** The result of an attempt that was cut short while it was being copied stays until its job is done, or if that fails, until it is deleted.
- **Left.** The running cluster reports that job as failed, and does not take the result up.
