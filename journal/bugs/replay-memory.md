# A replay made a coroutine's buffers a second time, beside the saved ones

**Found by** a model testing recovery. A root that filled a table of 90 MiB and passed it to `ready` could not be restored in 128 MiB.

**Cause.** All values were loaded before any coroutine was replayed.

**Fix.** Blocks of 4 KiB or more are only checked and indexed at first. Coroutines are replayed, which drops what they had passed on, and then values and tasks read their blocks.

The bound was 256 KiB at first. A model testing the core then sent a job to its root with 85 MiB of values of 128 KiB, made after its root had read and dropped 80 MiB. Smaller blocks [followed](replay-small-buffers.md).

A coroutine may also [keep what it has passed on](own-table-twice.md).

**Tests.** `test_a_replay_does_not_need_room_for_a_second_copy_of_what_it_made` and `test_small_buffers_that_came_after_a_large_one`.

**Cost.** A restore reads those blocks twice, and opens a file for each. Without the first reading, damage to a block's name would be blamed on the file of the value that names it.
