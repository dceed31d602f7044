# The batch script dies with its node (open)

- **Found by:** the project's own manual, which admits it.
- **How it shows:** Slurm 22.05, with `--no-kill`, takes the node out and lets the step go on. The other nodes deliver the result, and the allocation is then held, since no script is left to end it.
  The manual had said that Slurm ends the allocation at once, which the test cluster does not do.
- **Why it stays:** The script and `srun` are Slurm's processes, and no process of the job can start them again. Troth could cancel the allocation, but that would kill any other step in it.
  Likewise `srun` reports the worst status among its tasks, and a task on a dead node has none that Troth could set. `report.json` has the job's true state.
- **Test:** tests/open/test_batch_node.py.
