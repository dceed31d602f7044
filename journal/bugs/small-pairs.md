# Held producers piled up behind the loop that spawned them

**Found by** a model that reviewed [small-producers](small-producers.md), with no fault. With 44 of 64 MiB live, a loop of 30,000 producers of 2 KiB and their readers ran out of memory or ran one task a second. At e7665cb it took under a second.

**Cause.** The loop and its producers waited in one queue for one level, and the loop, being older, came first. It took all the room that appeared, and the stall breaker preferred it too. So the tasks that would have freed memory never ran, and their records filled the budget.
Producers of 8 KiB did the same, at e7665cb too.

**Fix.** Loops have a queue of their own, and stop a sixteenth of the remaining room below the producers' level.
Producers of small values have one too. They may go an eighth of that room further while a loop waits to allocate, but do not pass an earlier large producer.
A held one saves little, and a loop on another machine may go on sending more. So while unfinished tasks pile up, their level follows the memory in use. An idle worker resumes 32 of them at a time, since one at each look was slower than they came.

At first the level followed any rise. A model that reviewed it failed a chain so whose every hundredth step copied a large state: each copy let the producers further (`test_what_comes_and_goes_does_not_let_small_producers_further`; its like on the simulator passes either way).

**Considered.** Not holding a producer whose reader lacks nothing else. A remote reader does not say what it lacks, and in a chain every reader but the first lacks two.

**Tests.** `Order.SmallProducersDoNotPileUpBehindTheLoopThatSpawnsThem` and `Order.ALoopOfSpawnsLeavesRoomForItsProducers`.
Their first version made the live data with the producers' own function, so the budget took them for large ones, and the fix changed nothing.

**Cost.** Small values may fill 25/32 of the budget and not 3/4, beside a loop.

**Left.** A chain of 30,000 values of 64 KiB can still be made one at a time, if those that were spawned last fill the room first.

Two more came of it: [swinging-sizes](swinging-sizes.md), which is fixed, and [small-spawns-elsewhere](small-spawns-elsewhere.md), which is open.
