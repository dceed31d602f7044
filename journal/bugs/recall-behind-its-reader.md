# A nearly full machine served one evicted value a second

**Found by** a model testing the extremes.

**How it showed.** Four machines read the same 1,000 evicted values, and the job had not ended after 35 s.

**Cause.** The first recall waited a second for open reads to end, so that it could evict their values. Those readers waited for recalls further back in the same queue.

**Fix.** Before it waits, the disk worker serves every recall that needs no room.

**Test.** `Growth.AFullHomeDoesNotWaitForReadersThatWaitForIt`, which took 99 simulated seconds a seed.

**Cost.** Such a recall may pass a more urgent one that is waiting.
