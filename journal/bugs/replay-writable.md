# A replay copied a buffer that the first run had updated in place

**Found by** a model testing the core. A coroutine that updated 80 MiB in place under a budget of 128 went back to its root at each fault.

**Cause.** `writable` takes memory over only from its sole holder. In a replay there were two more: the table that lets replays share a spilled block, and the awaited value's parcel, which was kept to the end of the segment.

**Fix.** Before it copies, `writable` asks the table to let go of a block that nobody else holds. Whoever wants that block later reads it from the disk again. A replay releases an awaited value as soon as it is decoded.

**Tests.** `tests/restores`: `test_a_coroutine_that_updates_its_input_in_place` and `test_a_coroutine_that_updates_an_awaited_value_in_place`.

**Cost.** One call in a `writable` that copies.
