# One hung disk stopped submits, restarts and drivers, while its machine showed as up

- **Found by** a model testing half-broken machines, with a disk that hangs below the page cache.
- **Showed as** a `submit` that had not returned after 120 s, when the disk was the coordinator's or was to take second copies. A job that had lost another machine ran no task for 85 s, and a driver stood still once its log was full.
- **Cause.** The keeper's probe only set a folder's time, which the page cache answers. Only two of its many syncs had a deadline. The project's own tests froze the file system above the page cache, where the probe did wait.
- **Fix.** Every sync of a keeper is timed in one place, and the probe syncs. See [slow disks](../recovery/slow-disks.md). The chaos tool's disk now hangs below the page cache.
- **Result.** The submits return after 12 and 16 s, and the restarted job and the driver go on.
- **Cost.** An idle keeper syncs a folder every 2 s. Many keepers on one host do so less often.
- **Test.** `slow_disks_Hung`, `disk_gauge_test` and the chaos scenario `hung_disk`.
