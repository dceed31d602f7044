# A coordinator crashed on a machine that had dropped its attempt

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in two seeds of 40,000.
- **Showed as** SIGSEGV in a deposed coordinator that woke from a pause, after the catalog had gone back to naming it.
- **Cause.** Its machines had followed another coordinator meanwhile. They returned with the same boots and no shares, and it read the root's.
- **Fix.** An attempt stops once a machine that had started it no longer reports that.
- **Test.** `coordinator_seeds` has such runs only rarely.
