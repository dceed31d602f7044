# A replay made a coroutine's buffers a second time, beside the saved ones

**Found by** a model testing recovery. A root that filled a table of 90 MiB and passed it to `ready` could not be restored in 128 MiB.

**Cause.** All values were loaded before any coroutine was replayed.

**Fix.** Blocks of 256 KiB or more are only checked and indexed at first. Coroutines are replayed, which drops what they had passed on, and then values and tasks read their blocks.

A coroutine that both keeps a buffer and has passed it on still has two copies after a restore.

**Test.** `test_a_replay_does_not_need_room_for_a_second_copy_of_what_it_made`.

**Cost.** A restore reads large blocks twice. Without the first reading, damage to a block's name would be blamed on the file of the value that names it.
