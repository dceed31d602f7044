# A checkpoint that waited for a sending loop was never abandoned

**Found by** a model testing the promise protocol. A job of 4 s crawled at two tasks a second.

**Cause.** The cut waited for the loops, so their receiver kept every argument and gave no credit. The job never looked quiet, because one task was ready on a machine whose workers were all blocked.

**Fix.** A domain whose blocked workers all wait for credit is at rest, whatever is ready. And a cut that keeps an eighth of the budget is given up once it has held up tasks or credit for a second, even if other tasks run.
A cut is also given up before its records, which grow by doubling, can pass the budget.

**Test.** `Stall.ACutThatWaitsForASendingLoopIsGivenUp`.

**Cost.** A job with long tasks that frees memory fast may lose more checkpoints.
