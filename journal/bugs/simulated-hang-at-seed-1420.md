# A simulated job hung with no task left

**Open. Found by** CI, as it checked that a planted fault's seed passes without the fault.

At 20504b2, `troth-sim random --seed 1420` hangs in its third attempt, with no task unfinished. Before 6d77eba that seed ran out of memory, as it may.
The seed passes since [the credit for small spawns](small-spawns-elsewhere.md) was undone and the stall breaker's order changed, and so do the first 3,000. The cause was not traced, so it may only be hidden.
