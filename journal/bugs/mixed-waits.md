# A job hung when one worker waited for credit and another for memory

**Found by** a model testing the core, with no fault, on machines of two nodes of one worker.

**Cause.** The fix of [cut-in-the-way](cut-in-the-way.md) let a domain with ready tasks be at rest only if *all* its blocked workers waited for credit. Here the ready tasks were tied to the sender's node.
The other worker could not run them, so it was not starved and did not go on, and the stall breaker never began.

**Fix.** Rest is judged for each worker: no sleeper has a task, and none that waits for memory is starved.

**Test.** `Stall.IsSeenWhenOneWorkerWaitsForCreditAndAnotherForMemory`.

**Cost.** None.

**Left.** Such a job now ends, but it may be with "out of memory", since its readers have no worker until the loop ends. That is [one-worker-loop](one-worker-loop.md).
