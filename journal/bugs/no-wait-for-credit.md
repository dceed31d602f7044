# A spawn waited for credit only if its sender was short of memory

**Found by** a model testing the promise protocol. 160 blocks that had been made beforehand overfilled their receiver.

**Cause.** The budget let any request pass while memory was plentiful, a request for credit included. Sets and results never asked.

**Fix.** A request for credit looks only at credit. A task that sets a promise elsewhere, or returns a value to another home, asks too.

**Test.** `Arrival.ASenderWithMemoryToSpareWaitsForCredit`.

**Cost.** A sender with an eighth of a budget, or its share of that, ungranted now waits a round trip.
