# Short histories filled the budget, and others took a file each

**Found by** a model testing recovery, and one testing the core.

**How it showed.** With no fault, 4,000 coroutines that had each read and dropped 48 KiB failed with "out of memory" under 128 MiB.
150,000 coroutines that shared one table made 280,000 files and took quadratic time. A history of over 1.5 GiB stopped all checkpoints.

**Cause.** A history under 64 KiB was never charged, since each spill was a file of its own. A shared table counts in every history, so
each spilled its few own bytes at once, and spills were found by walking a list. The cap on the disk was a constant.

**Fix.** Histories are charged from 1 KiB, in steps of a quarter of their size. Writes under 256 KiB go on with one of up to eight open
files, to 1 MiB. A writer has its file to itself, so no worker waits for another's write. A checkpoint seals all files before its scan,
which is early enough since its tasks have ended their segments. Spills are in a tree by number. The limit of a quarter of the disk's room [went later](history-quarter.md).

**Tests.** `tests/restores`, `HistoryTest`.

**Cost.** A coroutine with over 1 KiB of history makes a few updates to a shared counter (not measured). A shared file stays until
the last history in it has ended, so a long-lived coroutine can keep up to 1 MiB of others' dead bytes for each of its writes.

**Left.** A restore needs 40 bytes for each spilled block.
