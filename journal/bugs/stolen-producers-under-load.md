# Stolen producers can fill their home's budget on a loaded host

**Still open.** The case `unplaced` of `budget_Pushed` shows it now and then.

**Found by** the model that fixed [held-for-ever](held-for-ever.md), when that test failed. With four such jobs on four cores, e7665cb failed 0 of 32, the code before that fix 9 of 48, and after it 2 of 48. The commit was not bisected.

**Cause, in part.** The stall breaker chooses the right task each time, but raises the producers' level at about every eighth stall. Values that are not needed yet take each raise, until the one that is needed no longer fits.
So the job's memory reaches a new high at nearly every stall. What grows was not found.

**Tried.** Counting only highs of 4 KiB or more. 11 of 117 still failed, under more load.
