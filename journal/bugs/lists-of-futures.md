# The futures in a value counted as no bytes

**Found by** a model testing the promise protocol. Producers of lists of 20,000 futures were never held back.

**Cause.** A value's size left out its tables of handles and buffers.

**Fix.** Tables of 4 KiB or more count in its size, and are asked of the budget. Eviction, credit and the census follow from that.

**Test.** `Charge.TheFuturesInAValueCount`.

**Cost.** A spawn with 256 futures or more looks at the budget.
