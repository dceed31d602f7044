# A power cut during a restore destroyed the committed checkpoint

- **Found by** a model checking histories.
- **Showed as** an index of 0 bytes, and a job that started from its root.
- **Cause.** A restored part is secured again, which renamed an unsynced index over the synced one.
- **Fix.** An index that is the same stays, and one that differs is synced first.
- **Test.** `test_a_restore_leaves_the_synced_index_in_place` in tests/cluster/fences/test_retries.py.
- **Cost.** One more read for each part.
