# The first part of a restored block took the whole block's name

**Found by** a model testing tasks. After one restore, the loss of a machine sent the job to its root, since "a buffer lies outside its block" in both copies of a sound checkpoint.

**Cause.** A restore lists each large block under its name. A buffer that was sent on took the name of any listing with its address, so the first of two that shared a block went out as the whole.
Its receiver made a shorter block of that name, and whoever later loaded both kept one.

**Fix.** A listing must also have the buffer's size.

**Test.** `test_the_first_part_of_a_restored_block_does_not_take_its_name` in tests/restores.

**Cost.** None.
