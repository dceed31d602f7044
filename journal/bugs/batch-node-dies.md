# The death of the batch script's node ends a Slurm allocation

- **Found by:** the project's own manual, which admits it.
- **Why no fix is possible:** slurmctld ends a batch job when its batch host fails, whatever `--no-kill` says, and kills every
  step with it. No process of the job can prevent that. Likewise `srun` reports the worst status among its tasks, and a task on
  a dead node has none that Troth could set.
- **What Troth does:** the other nodes go on, and deliver the result if they finish before Slurm notices. With a shared
  `--checkpoint-dir` a requeued job resumes. `report.json` has the job's true state.
