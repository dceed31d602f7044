# A job that began with no spare never took one

**Found by** a model testing suspected bugs. One of two machines sat out for the job's first 2 s, and 23 checkpoints then committed with one copy.

**Cause.** The spare was chosen only when an attempt began.

**Fix.** Once another machine has been usable for 3 s, such an attempt makes a final cut and starts again. It waits for a cut that passes no running task.

**Tests.** `test_a_job_that_began_with_no_spare_takes_one`.

**Cost.** One more attempt.

## Still open

Both have tests in tests/open/test_copies.py. Neither had a prototype.

- While one of two machines sits out, as with a full disk, the other's checkpoints commit with one copy, and the first drops its older one. A model found that while testing `forget`. Refusing those commits would leave the job no new checkpoint for as long as the fault lasts.
- A group on one machine has one partner, even where a trunk would have two or more. Its runtime paces cuts and shares the disk by the size of the group, so more partners need a change there too.
