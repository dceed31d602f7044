# A deposed coordinator followed the one before it, and deleted its checkpoint

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in two seeds of 357,000.
- **Cause.** A keeper's idea of the leader was what it had read before it stood. Deposed beside a stalled catalog, it attached there, and that keeper had been paused and still reigned. The old board did not have the latest checkpoint.
- **Fix.** It asks for a parent of at least the term that it has led, until it has read the catalog again.
- **Test.** None with real processes. The simulator's election is a model. `Election` was read, had the same gap, and got the same change.
