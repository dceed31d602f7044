# A Slurm step held its allocation after its job had ended, or had never begun

- **Found by:** a model testing the clients.
- **How it showed:** A node was paused for 16 s while the others delivered the result, and its task then waited for them for ever. So did all others, if the first task was killed before it had submitted.
- **Cause:** Neither wait looked at the meeting's folder or at Slurm.
- **Fix:** The wait for the job ends once another task has finished the run. The wait for the submission ends once the first task is known to be gone: the others go on if the cluster has the job, and otherwise fail the step.
- **Test:** The last two in `TasksTest`, tests/launching/test_slurm.py.
- **Cost:** Two tasks ask Slurm every 5 s during an upload.
