# A checkpoint returned with another run's message

**Found by** a model checking the clients' record.

**How it showed.** A message's envelope was damaged, so the second run began from the root and confirmed other bytes. The third gave the first run's result, with both runs' files.
A gap in an old run also sent every later run back to its root. And after a run on other processors had emitted a file and died, the first processors failed for good.

**Cause.** Gaps were judged for all runs together: any envelope of that name filled one, and an unfilled one condemned every checkpoint. A run was also known by the checkpoint that it was dealt, though it had begun afresh.

**Fix.** Each run is judged by itself. Only a run that had all its letters from it, or gave it all its own, can fill its gap, and the file `forebears` records that. A run is known by who emitted its files, and only their checkpoints count.

**Tests.** `tests/clients/test_one_past.py`.

**Cost.** One small file for each run.
