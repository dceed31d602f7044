# A task that started again leaked what it prefetched

**Found by** a model testing the core.

**How it showed.** After a kill, a correct job reported leaked promises.

**Cause.** The task's first run had prefetched a value and let it go, so the checkpoint did not have it. The second run prefetched it again, and that request waited for ever.

**Fix.** `prefetch` passes over a promise of an earlier attempt, unless its value is at hand.

**Test.** `SecondRun.LeaksNothingByPrefetchingAValueThatHasBeenFreed`, in tests/sim.

**Cost.** After a restore, the readers of such promises ask for them themselves.
