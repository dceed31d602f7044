# A Slurm job that was ended just as it committed a checkpoint could not resume

- **Found by:** the work that did not land, from a rare failure of the Slurm resume test.
- **How it showed:** The next allocation started from the root.
- **Cause:** An attempt that stopped as it committed never signalled the commit. The next attempt deleted the older checkpoint,
  which was the one noted for later clusters.
- **Fix:** A keeper also notes the checkpoint that an order restores, if it took part in making it.
- **Test:** tests/attempts/test_attempts.py, `test_a_checkpoint_that_ends_its_attempt_is_noted_for_later_clusters`.
- **Cost:** Nothing.
