# Copies under 4 KiB counted as live data

**Found by** a model testing the promise protocol. A machine that had read 20,000 values of 4,000 bytes could not make one of 20 MiB.

**Cause.** They were left out of the count of what can be evicted.

**Fix.** Every copy that can be evicted is counted.

**Test.** `Charge.SmallCopiesAreEvictedToMakeRoom`.

**Cost.** Two atomic additions for each copy of 257 to 4,095 bytes.
