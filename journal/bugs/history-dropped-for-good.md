# Checkpoints stopped for good once a disk had refused a long history (partly open)

**Found by** the model that fixed [history-quarter.md](history-quarter.md).

**How it showed.** A coroutine awaited 200 MiB under a budget of 64 while its disk was full. The disk then had a gigabyte free, and no checkpoint committed until the coroutine ended.

**Cause.** What fitted neither on the disk nor in memory was dropped, and a frame cannot be saved in any other form. Only running the coroutine again brings it back.

**Fix.** A domain counts what its missing histories would take, and says when its disk has gained that much since the refusal and would take twice as much. If no domain says otherwise, the coordinator ends the attempt.
The next begins from the last checkpoint, so the full disk costs as much time as it lasted.

That throws work away to guard against a fault that may never come, so three rules bound it:

| Rule | Without it |
|---|---|
| The disk itself must have gained room | A job whose histories are too long together would go back each time the longest ended. |
| The last checkpoint is under ten minutes old | A neighbour's cleaning up would cost hours, which is all that a fault could cost. |
| No task is undone twice | A job that fills the disk with scratch files, and deletes them, would never end. |

**Rejected.** Making the coroutine wait for room would hang a job that needs no disk.

**Tests.** tests/restores/test_small_disks.py: `test_checkpoints_go_on_once_a_disk_that_refused_a_long_history_has_room`, and the one after it.

**Cost.** Up to ten minutes of work, and a replay, even if the coroutine was about to end. A new coordinator does not know what was undone. Progress reports and tallies have two more keys, which older programs leave out.

**Left**, in `tests/open/test_histories.py`. Checkpoints still wait for the coroutine's end where the new room is under twice the need, where a rule forbids going back, or where a quota or a failed write refused the history, since nothing shows when those pass.
