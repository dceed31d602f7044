# One key at the terminal hung `srun troth run`

- **Found by** a model checking clients' records against the promises.
- **Showed as** two silent minutes, and then a complaint about the shared folder.
- **Cause.** Any waiting byte made the first task read to the end, while the others gave it 120 s.
- **Fix.** It reads ahead only a pipe that has ended. Once all have met, the others wait for as long as it lives.
- **Test.** `StepTest` in tests/clients/test_slurm_files.py.
- **Cost.** None.
