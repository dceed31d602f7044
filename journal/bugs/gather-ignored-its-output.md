# A gather that could not run took a slow task's room

**Found by** a model that reviewed [held-for-ever](held-for-ever.md). Gathers of 4,000 small values each wrote 13 MB, beside a slow task. They ran out of memory, and had not at a03ecd0.

**Cause.** After 2 s, all that a gather lacked was let go if it fitted. The gather's own output did not fit, so it was held in turn, and its inputs kept the room that the slow task then needed.

**Fix.** The gather's predicted output must fit too.

**Test.** `Standstill.AGatherWhoseOutputWouldNotFitLeavesRoomForASlowTask`.

**Wrong first.** The output was added to the room of the producers, which have ended by then, so a gather that just fitted was held. Another reviewing model found it: `Standstill.AGatherWhoseOutputJustFitsIsCompletedWhileATaskPolls`.

**Left**, in `tests/open/test_orders.py`. The first gather of its kind on a machine has no prediction. To assume a large output would make `Standstill.AGatherIsCompletedWhileATaskPolls` wait for hours.
