# A job waited for ever for a lost machine, though it fitted without

- **Found by** a model testing the runtime.
- **Showed as** "it ran out of memory, and needs at least 6 machines" after an uneven restore, for a job that runs on five from its root.
- **Cause.** Running out after a restore was taken to show that the job needs more machines.
- **Fix.** After 30 s the job tries from its root on what is left. Its checkpoints are abandoned until it has overtaken the old one, which it resumes from if the machine returns.
- **Test.** tests/placement/test_placement.py, `TrialTest`.
- **Cost.** Later jobs wait for that try.
