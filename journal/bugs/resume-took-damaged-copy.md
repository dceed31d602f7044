# One damaged copy of a checkpoint sent a resumed job to its root

- **Found by** a model testing Troth with Slurm, ssh and Linux.
- **Showed as** "resuming", and then step 0, although the other copy was sound.
- **Cause.** The first copy of the right size was taken, and both new copies were links to it.
- **Fix.** A copy is taken only if its files match the checksums in its index.
- **Test.** `test_one_damaged_copy_of_the_checkpoint_costs_nothing`.
- **Cost.** The command reads the checkpoint once before it resumes. A part of an earlier release has no such checksums, and is taken as before.
