# A loop that waited for another machine's room went on after a second

**Found by** a model testing the promise protocol. Two loops overfilled a machine whose tasks took a few seconds.

**Cause.** A starved worker gave up after a second with no progress in its own domain, which cannot see that the consumer is working.

**Fix.** A wait for credit ends only by a grant, or by the stall breaker once the whole job is quiet. See [cut-in-the-way](cut-in-the-way.md) for the hang that this alone would have made.

**Test.** `Arrival.ALoopWaitsForASlowConsumer`.

**Cost.** Ready tasks wait for as long as every worker of their node waits for credit.
