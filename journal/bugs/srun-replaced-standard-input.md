# Under `srun`, a job's file replaced the one that was its standard input

- **Found by** a model checking clients' records against the promises.
- **Showed as** exit status 0, and no copy of the input.
- **Cause.** `srun` gives a pipe, so no path was recorded.
- **Fix.** In a step, such an input is known by its bytes, as one that has moved is.
- **Test.** `StepTest` in tests/clients/test_slurm_files.py.
- **Cost.** None.
