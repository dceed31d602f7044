# `--resume` is refused needlessly in two cases

**Found by** a model testing [the comparison of files](../interfaces/files-on-resume.md). 0.3.0 resumed both. Both are open, and the refusal says how to go on.

| Refused | Cause | Why it is not mended |
|---|---|---|
| After a SIGKILL just after the job's own write through `O_RDWR`, as by SQLite or a Fortran `OPEN` | The write came after the run's last sign of life and its last checkpoint | An edit just after the kill leaves the same file and times. To excuse both gives a wrong answer, which `test_an_edit_just_after_a_kill_is_not_the_jobs_own` shows. |
| For a `.pyc` that was made again from the same source | Its header has the source's time | To compare only the source is wrong if the old cache was stale. A hash that leaves out that time would serve, and was not built. |

**Tests.** `WatchedToolTest` in tests/open/test_tools.py.
