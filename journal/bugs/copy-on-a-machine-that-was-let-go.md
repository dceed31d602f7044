# A new file's second copy went to a machine that had been let go

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in two seeds of 4,000.
- **Showed as** a confirmed message with one copy, once a drained machine's disk had been destroyed.
- **Cause.** If only one machine that stays is up, it shares its files with one that has notice. That could be one which had just been told that it may stop.
- **Fix.** Such a keeper gets no more copies. The next coordinator learns of it from the board.
- **Test.** `coordinator_seeds` has such runs only rarely.
