# A copy's job wrote to the original's `--out`

- **Found by** a model following up suspected bugs.
- **Showed as** the copy's answer in the original's folder.
- **Cause.** The copy has the same submission and life.
- **Fix.** A job's record names the copy that accepted it, which is the start of the cluster's id. Any other writes nothing, and says so in `out.error`.
- **Test.** `test_a_copy_writes_only_for_its_own_jobs` in tests/cluster/fences/test_deliveries.py.
- **Cost.** A job that a copy accepted under 180993d5 has no such name, and gets that error too. Comparing whole ids was dropped, since a split changes them.
