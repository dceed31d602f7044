# A Slurm step held its allocation after its job had ended, or had never begun

- **Found by:** a model testing the clients.
- **How it showed:** A node was paused for 16 s while the others delivered the result, and its task then waited for them for ever. So did all others, if the first task was killed before it had submitted.
- **Cause:** Neither wait looked at the meeting's folder or at Slurm.
- **Fix:** The wait for the job ends once another task has finished the run. The wait for the submission ends once the first task is known to be gone: the others go on if the cluster has the job, and otherwise fail the step.
- **Test:** Those of a paused node and of the first task's death in `TasksTest`, tests/launching/test_slurm.py.
- **Cost:** Two tasks ask Slurm every 5 s during an upload.

## A step that succeeded with no result

- **Found by:** a model reviewing the fix.
- **How it showed:** The meeting's folder was renamed or removed under a running job, and `srun` exited with 0, with no result and no message.
- **Cause:** A task takes its missing note for the end of the run, and now the first task did so too.
- **Fix:** A task that has not reported succeeds only if it finds the run's outcome or `report.json`. Otherwise it fails, and names the folder.
- **Test:** `test_the_step_fails_if_its_meeting_folder_goes`.
- **Cost:** That fix gave the job up even if the folder came back. A task now waits 30 s for one that has been moved, which it tells from one that was removed by a descriptor
  (`test_the_job_outlives_a_short_absence_of_its_folders`). What tasks print meanwhile reaches stderr, but not `output/` if that is away too.
