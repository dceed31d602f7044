# After a restore, tasks of priority 0 waited behind one of priority 1

**Found by** a model writing a test of restores. A task of priority 1 polled for a file. After a restore it kept the only worker from more urgent tasks for ever.

**Cause.** Tasks are ranked by the order of their spawns until a domain sees a spawn with a priority. A restored domain had forgotten those, and most ranks are less urgent than any small priority.

**Fix.** A restored task that has a priority counts as such a spawn.

**Test.** `test_the_first_part_of_a_restored_block_does_not_take_its_name` in tests/restores, which hung in 16 runs of 16.

**Cost.** One pass over the restored tasks.
