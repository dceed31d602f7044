# A replay read a shared buffer again at every await

**Found by** a model testing the core. A coroutine awaited 20,000 values that each held one mesh of 100 MiB. After one node was killed, a job of 7 s had read 211 GiB in a minute, and was a tenth of the way.

**Cause.** The mesh was only in the history's file. Between awaits nobody held it, so the sweep before each small block's read dropped it.

**Fix.** A block that was swept and then read again is spared while memory is under the producers' usual level. Each buffer that a replay makes looks at that level, small ones included.
Small ones did not sweep at all before, so a replay that made many could pass its budget.

**Tests.** `Replay.ReadsABufferThatManyAwaitsShareOnlyTwice` and `Replay.GivesThatBuffersRoomToItsOwn`.

**Left.** If that buffer and the replay's live data together pass 3/4 of the budget, it is still read at every await.
