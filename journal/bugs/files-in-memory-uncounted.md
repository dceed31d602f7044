# Files on tmpfs took memory that a job was promised

- **Found by** a model reviewing the keeper.
- **Showed as** a job that was given its whole budget beside a held job's checkpoint, though the two exceeded the machine.
- **Cause.** Only the job's own checkpoints were counted.
- **Fix.** Each attempt counts the kept files, the cache and other jobs' checkpoints that are in memory. They first take what the budget leaves of the machine, and then the budget.
- **Test.** `test_another_jobs_checkpoint_is_no_room_for_a_job` in tests/cluster/eviction/test_memory_disks.py.
- **Cost.** A look at each such file as an attempt starts.
- **Left.** Files that arrive during an attempt count from the next.
