# Two errors hid their cause

**Found by** a model testing the reports.

**How it showed.** An error that 200 tasks had each wrapped lost its first cause. And a job that dropped trees with links to their parents
ran out of memory with no word of cycles.

**Causes.** A long message lost its middle, which is where wrapping leaves the cause. Cycles were mentioned only if the large values
were themselves promises that the program had made, but the one that closes a cycle may be small.

**Fix.** A wrapped message is cut on each side of its first mention of a task. Cycles are mentioned whenever the large values hold futures.
They are still not freed.

**Tests.** `tests/reporting`.

**Cost.** Cycles are also mentioned for values that hold futures and form none.
