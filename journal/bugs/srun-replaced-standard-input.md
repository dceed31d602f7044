# Under `srun`, a job's file replaced the one that was its standard input

- **Found by** a model checking clients' records against the promises.
- **Showed as** exit status 0, and no copy of the input.
- **Cause.** `srun` gives a pipe, so no path was recorded.
- **Fix.** The file is found through `/proc` if `srun` runs on the first task's node, as a batch script's does. Otherwise it is known by its bytes, as one that has moved is.
- **Test.** `StepTest` in tests/clients/test_slurm_files.py.
- **Cost.** With an `srun` elsewhere, a copy of that file is spared too, and the run exits with 1.
- **What failed.** The first fix went only by the bytes, which refused `cp table.csv previous.csv` before a restart.
