# A replay takes memory for every await of shared buffers

**Open. Found by** a model testing the core. A state of 100 tiles of 4 KiB, awaited 28,000 times, needed 189 MiB to restore, and the job went back to its root.

**Cause.** A replay lists an alias for each buffer of each value that it is given, even if that promise died long ago. Aliases go only with their block.

**Considered, and not built.** A cap for each block would drop the newest aliases, which are those of live promises, and so bring back second copies.
To drop old ones, the lists that `name_of` follows without a lock would have to change.

**Test.** `test_a_replay_takes_no_memory_for_each_await_of_shared_buffers`, in tests/open.
