# One machine of another build failed a job that others could run

- **Found by** a model reviewing the code.
- **Showed as** a one-machine job failed when its machine was lost and its spare had another build.
- **Cause.** "No machine matches" was decided from one attempt's machines.
- **Fix.** The job fails only when every machine of the cluster has been refused, and waits, holding nothing, for one that is away. Before its first checkpoint it takes any kind that is left.
- **Test.** tests/placement/test_placement.py: `test_a_spare_of_another_build_does_not_fail_the_job` and the test after it.
- **Cost.** A job whose only matching machines are down waits until they return or are forgotten.
