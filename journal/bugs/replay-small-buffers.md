# Replays that made many buffers under 4 KiB ran out of memory

**Found by** a model testing the core. Four coroutines had each made and dropped 30 MiB of rows of 2 KiB, in turn, under 64 MiB. After a fault the job went back to its root.

**Cause.** A replay waits until there is room for all that its coroutine took, and that sum left out whatever was under 4 KiB. Blocks under 4 KiB were also loaded before the replays, so
a coroutine that had made such rows and passed them on needed their room twice.

**Fix.** The sum has every buffer and every awaited value with buffers. Of small blocks, only those of histories are loaded before the replays. The others are found by reading their files once more.

**Rejected.** Indexing small blocks like large ones costs up to a quarter of their size.

**Tests.** `test_coroutines_whose_temporaries_of_small_parts_took_turns` and `test_small_buffers_that_a_coroutine_made_and_passed_on` in tests/restores.

**Cost.** A restore reads files with small blocks up to twice more. Coroutines that have taken most of the budget in small buffers, over their lives, are replayed one at a time.
