# A result's file that began with a short piece ran out of memory

**Found by** a model testing the core. With no fault, a file of a 128-byte header and 75 pieces of 2 MiB failed on machines of 64 MiB, after all its work was done.

**Cause.** The first machine fetched as many pieces ahead as would fit its window if none were larger than the largest so far. After the header that was 4,096, and a fetched piece stays until it is written.

**Fix.** A wave asks the homes for the sizes of the next 4,096 pieces, and the window counts bytes. It is also no more than half of the free memory, since the first machine's own pieces may nearly fill it.

**Rejected.** Growing the window slowly only moves the failure to a file with a longer header. Keeping the pieces as evictable copies would fetch many of them twice.

**Tests.** `tests/budget`: `test_a_large_result_may_begin_with_a_short_piece` and `test_a_large_result_may_have_many_small_pieces`.

**Cost.** One wave for every 4,096 pieces, with 16 bytes a piece to each machine. Only the first delays the writing, and it replaces the round trip for a lone first piece.
