# One slow disk stopped every checkpoint, in silence

- **Found by** a model running the main job on 28 real machines, one of whose disks wrote 5 MiB/s, and by a model testing half-broken machines.
- **Showed as** one checkpoint in 75 s, with no note. The loss of another machine then took the job back from 28.2 million tasks to 0.3 million. A disk that failed its large writes was named, but was not left out either.
- **Cause.** A cut waits for every machine, and nothing judged a disk that still answered.
- **Fix.** A keeper whose disk lags compares it with other machines', and the coordinator leaves it out unless it is needed. See [slow disks](../recovery/slow-disks.md).
- **Cost.** The job restarts, and repeats the work since its last checkpoint. Reports have a new field, and keepers a new request.
- **Test.** `slow_disks_Slow`, `slow_disks_SlowFlush` and `slow_disks_Failing`. `slow_disks_Needed` and `slow_disks_AllSlow` show when it stays.
