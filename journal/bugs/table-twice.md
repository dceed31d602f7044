# After a restore, a table that a coroutine kept was fetched a second time

**Found by** a model testing the core. On each machine a coroutine kept a table of 70 MiB, and its tasks read it too. It fitted 128 MiB, but one killed node sent the job to its root.

**Cause.** A replay takes the table from its history, and the tasks then fetch it from its home. The arrival did not recognise the replay's copy, for three reasons:
- A block that was read from a spill was not listed among the shared buffers.
- A buffer that had one holder when it was first sent landed in a block of another name. The table of names is not saved.
- Parts under 64 KiB have no name at all. In the first run, the proxy's one copy served every reader.

**Fix.** Spilled blocks are listed. A large buffer that is pulled or copied gets a block of its own name, so two parts of a checkpoint also know it for one.
A replay lists the buffers of each value under its promise's address. An arrival of that value binds to them, and so do its saved image and other replays, where a survivor has taken over a lost machine's part.
Nothing that is saved has changed.

A listed block could not be updated in place, so listing more would have made `writable` copy after a restore. It now takes a block off the list if it is the only holder.

**Rejected.** Filling the proxy during the replay would keep every awaited value in memory until the restore ended.

**A trap.** A restored value that binds to a replay's blocks must not keep its record, which names blocks that the next checkpoint drops.

**Tests.** `tests/restores`: `TableTest`.

**Cost.** A pulled value takes one fetch for each buffer of 64 KiB or more, where those under 256 KiB shared one. After a restore, each replayed, loaded or arriving buffer of 4 KiB or more takes one more lookup.

A buffer that the coroutine made itself [followed](own-table-twice.md).
