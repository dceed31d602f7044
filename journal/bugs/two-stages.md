# A pipeline of two stages filled memory with blocks that were not needed yet

**Found by** a model testing the promise protocol. 500 blocks of 1 MB failed in 64 MiB.

**Cause.** The stall breaker looked one reader ahead. Each held task had a reader that lacked only it, so all tied.

**Fix.** It follows readers that would run, up to 16, and prefers the longest such run. It stops at a join; see [reduction-of-large-terms](reduction-of-large-terms.md). Pipelines of unequal length can still mislead it.

**Test.** `Order.TheBlockThatIsNeededIsFoundThroughSeveralStages`.

**Cost.** A stall's search is up to 16 times longer.
