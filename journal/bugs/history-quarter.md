# A history stopped checkpoints on a disk that was three quarters free

**Found by** CI, on a disk with about 6 GB free. It is the rest of K23.

**How it showed.** `test_a_history_of_many_budgets_does_not_stop_checkpoints` awaits 1,600 MiB. It failed on a file system of 6 GiB, and passed on one of 7.

**Cause.** Histories were allowed a quarter of the disk's room, and one that passed that was dropped. The rest was meant for copies, checkpoints and the result, whether or not they needed it.

**Fix.** Histories may take half of the room. In a job of several machines that half includes the copies of another's, so a machine's own still get a quarter. They also leave the 256 MiB that checkpoints always do, plus room for the next checkpoint: twice the budget, or a quarter of the room if that is less.
That alone made a job hang, since its last checkpoint kept the ended history and the result no longer fitted. So a job's checkpoint files are deleted if its result,
or the result's copy, fits only without them.

What a full disk refuses stays in memory, in up to a quarter of the budget, and the next checkpoint that finds room writes it. The agent frees it as soon as half of the budget is in use or a task is held.

**The first fix** had no half. A model reviewing it let a history take two thirds of a disk, and then a task's scratch file failed the job, and another job's input was refused.
Histories cannot give way to such a write: it comes with no warning, and the room is held by the only committed checkpoint. So any share fails some job that would have fitted, and half is a compromise.

**Tests.** `tests/restores/test_small_disks.py`.

**Cost.** Beside a long history, a job of one machine leaves other writers half of the room, on its own disk and on its spare's, where it left three quarters. One `statvfs` for each batch of a result's pieces. A fault after a checkpoint has given way, and before the result has both copies, may send the job back to its root.
Sizes are known only 4,096 pieces ahead, so a checkpoint may be deleted for a result that then does not fit.

**Left.** A history that fits in neither place is [dropped](history-dropped-for-good.md).
