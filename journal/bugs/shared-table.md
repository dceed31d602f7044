# A buffer that was first sent as a task's result came back as one copy for each machine

**Found by** a model testing the promise protocol. Tasks on seven machines put one table in their results, and the machine that read those ran out of memory.

**Cause.** A buffer with one holder got no name. But a value is written once for all its readers, so each reader's copy later got a name of its own.

**Fix.** A value that is published names each buffer of 64 KiB or more. Such a buffer is still read where it landed.

**What failed.** At first it was copied into a block of its own, as shared ones are. Blocks of two nearly equal sizes then took turns in the heap, whose extent reached 33 MB for a budget of 25.

**Test.** `SharedBuffer.AResultThatManyPassOnComesBackAsOneCopy`.

**Cost.** One lock and one entry in a table, at each end, for each such buffer. A task that later takes it as `writable` copies it once.
