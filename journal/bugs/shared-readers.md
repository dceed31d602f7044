# A loop outran readers that shared its blocks

**Found by** the model that fixed [small-pairs](small-pairs.md). A loop made blocks of 1 MiB, each for two readers that wrote 2 MiB, and ran out of 64 MiB. So did e7665cb.
Readers that return 3,000 futures failed too, and had not at e7665cb, which did not count a value's futures.

**Cause.** Neither reader frees the block by itself, so both were held as producers. The stall breaker preferred the loop, whose result had a reader, though letting it go never set that result.

**Fix.** While a task is blocked, the breaker first takes a task that writes no more than its share of its inputs, or 16 times that if it lets a reader run. Such a stall does not raise the producers' level, since the loop would take the room.

**Test.** `Order.ReadersThatShareABlockComeBeforeTheLoopThatMakesMore`.

**Cost.** Such readers run one at a time while the budget is full.
