# A buffer that a coroutine had made, passed on and kept was there once more after a restore

**Found by** a model that followed up [table-twice.md](table-twice.md). A coroutine with a table of 23 MiB fitted 64 MiB, but a killed node sent the job to its root.

**Cause.** The replay made the table again, and the value or task that had been given it loaded the saved block beside that.

**Fix.** A replay lists each buffer of 4 KiB or more that it passes on under a 128-bit hash of its contents. After the replays, a saved block with the same hash and size is not loaded: the replay's block takes its name.

**Rejected.** Listing it under its promise's address would cover no arguments, and would give other replays bytes that are not yet checked.

Blocks of equal contents, such as zeros, first had one name, so freeing them took quadratic time. They are now numbered. A pointer back from each listing also mended that, but made every listing larger.
That shifted the simulator's schedule, and `PushesFillTheReceiverOfManyReadyTasks` met a seed with a peak of 24.1 MiB in 24.

**Tests.** The two `test_a_table_that_a_coroutine_made_and_keeps_*` in tests/restores.

**Cost.** A replay hashes what it passes on once more, and a restore reads blocks of like sizes once more.

## When another coroutine was given it

**Cause.** Replays ran side by side, so the coroutine that was given the table loaded a copy before the other had made it again.

**Fix.** If a domain's coroutines have taken a quarter of its budget between them, those that made more than they were given are replayed first. The rest then take their blocks by hash, as values and tasks do.

**Rejected.** Replaying parents before children: a child may be the maker, and a task's depth is kept only for those without hints.

**Tests.** `test_a_table_that_a_coroutine_made_and_gave_to_another_is_restored_once`.

**Cost.** Such a restore waits for the longest replay of each kind in turn, and reads those blocks of histories twice that are about as large as one that was made.

**Left**, in `tests/open/test_histories.py`. A history does not say who made a block, so two coroutines of one kind may still be replayed in the wrong order. Buffers under 4 KiB are not listed, since a listing would take a large part of their size.
