# A relay pulled every hot value whatever its budget

**Found by** a model testing the promise protocol. 40 nodes that each read 40 values ran out of memory, where 17 did not.

**Cause.** A value could not be declined while a relay's window waited for it. The window also kept a copy that the budget took for evictable.

**Fix.** A relay with no room declines as any reader does. Its children get an answer with no bytes, and go to its parent. What windows keep counts as firm.

Deferring the relay's pull could deadlock: two relays may each be full of what the other has yet to fetch.

**Test.** `Arrival.ARelayWithoutRoomSendsItsChildrenOn`.

**Cost.** While relays are full, a home may serve more than its usual bound.
