# A task's seek in a small standard input failed the job, or moved `main`

- **Found by** a model testing [the fix for `tellg`](asking-the-place-failed-the-job.md).
- **Showed as** the error for a late read after a second `tellg`, or a seek to the end. After one `tellg`, `main`'s own gave a wrong place once the job was done, and `main` read lines twice with no error.
- **Cause.** The C library remembers where a stream has sought to, and reads the block at its next seek. That read marked the [decoy](decoy-gave-a-newline.md), and the decoy's place stayed in `stdin`.
- **Fix.** A stream's seek in the decoy moves only the descriptor. The stream has no bytes to drop, since any read fails the job.
- **Test.** `test_a_task_may_seek_in_a_small_file_and_main_reads_on_from_its_own_place` in tests/clients/test_open_input.py.
- **Cost.** A few calls in each seek of a stream.
- **What failed.** `open_memstream` leaves the field for the descriptor unset, so such a stream could pass for `stdin`. `fileno` knows better.
