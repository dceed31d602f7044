# Set-aside files outlasted a drain

- **Found by** a model testing the operator's tools.
- **Showed as** 1,170 of 6,500 emitted files moved when a grace of 60 s ended. Listed ones took 14 s.
- **Cause.** Each had a replicator of its own, and four ran at once.
- **Fix.** Small files with the same holders share one, 64 at a time. A file that is missed leaves its batch.
- **Test.** `test_many_files_move_beside_one_that_is_lost` in tests/cluster/account/test_pasts.py guards the batches. No test times them.
- **Cost.** None.
