# A checkpoint returned with another run's message

**Found by** a model checking the clients' record.

**How it showed.** A message's envelope was damaged, so the second run began from the root and confirmed other bytes. The third gave the first run's result, with both runs' files.

**Cause.** Any run's envelope of that name filled the gap.

**Fix.** Only a run that had all its letters from the damaged one, or gave it all its own, can fill its gap. The file `forebears` records that.

**Tests.** `tests/clients/test_one_past.py`.

**Cost.** One small file for each run.
