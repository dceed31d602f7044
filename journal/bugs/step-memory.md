# The budget ignored the memory of a Slurm step

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** budgets of 100 GiB under `srun --mem=500`, and a job's second part with the first's limit.
- **Cause.** Slurm leaves `SLURM_MEM_PER_NODE` as `sbatch` set it.
- **Fix.** The first task asks `scontrol` about the step in each part of the job, and each task exports its node's limit.
- **Test.** `StepTest` in tests/clients/test_slurm_files.py.
- **Cost.** Two questions to Slurm for each run, or three for each part. A step that has less than its job gets the mean of its nodes.
