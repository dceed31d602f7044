# Small values took the room of a step that writes much now and then

**Found by** the model that fixed [small-pairs](small-pairs.md). A chain read 20,000 small values, and every hundredth step wrote 4 MiB in place of 8 bytes. It ran out of 64 MiB, as at e7665cb.

Four things gave that room away. The test fails with any one of them left in.

| Cause | Fix |
|---|---|
| The steps after a large one are predicted to be large, so each needs a stall, and many stalls raise the producers' level. | A raise leaves room for the largest task that was let go since the last. |
| A raise was measured from the memory in use, which might hold a large output that was about to be freed. | It is measured from the least at any stall since the last raise. |
| Small producers follow the memory in use once it is past their level. That fell only at the agent's next tick, and by then they had taken what the large output left. | It falls before each admission. |
| A task that was only predicted not to fit ranked last, so the stall breaker ran thousands of producers that let nothing run. | It ranks before those, if it lets a reader run and another worker is free. |

**Test.** `Order.RoomIsKeptForStepsWhoseSizesSwing`.

**Cost.** Raises are smaller in a job that has large values, so it may stall more often. The chain above still needs about 50 stalls for each large step, and takes 6 s for 1 s of work.
