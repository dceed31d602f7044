# A restore of many small values or tasks took twice their memory

**Found by** a model testing recovery.

**How it showed.** 900,000 values of 8 bytes ran in 228 MiB under a budget of 256. Their restore reached 415 MiB, and the job started from its root.

**Cause.** Every restored promise got a link and a window, only so that it could be found by its address. All records were also kept in
memory, outside the budget, until they were rebuilt.

**Fix.** `RestoredCells` finds homes by a hash table that is chained through the cells themselves, at about 4 bytes each. A cell gets a link
when a peer claims it. Records are checked in a first pass, which notes a bit for each, and are read again to be rebuilt.
A sorted array was considered first, but promises with no record of their own are met only during the rebuilding.
Leaving the job's result without a link too broke `why`, which starts from it; an existing test caught that.
Skipping records by their unchecked kind in the later pass would lose a value to one flipped bit, hence the bits.

**Tests.** `tests/restores`, `test_small_values` and `test_small_tasks`.

**Cost.** Records are read twice, or three times if there are coroutines. `why` searches all cells for a restored promise that has no link.

**Left.** An unset promise that a replay names, and that no task's record does, still gets a link.
