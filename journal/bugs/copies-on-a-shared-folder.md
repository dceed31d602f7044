# Over ssh, both copies of a result can be on one shared file system (open)

Admitted by the manual, and shown by tests/open/test_durability.py. It takes a `DIR` that the hosts share, and no `--disk`. Both machines can then be lost with no harm, and the file server cannot. `wait` says so.
Troth knows of no other place that lasts, and each choice was worse. None was built.

| Choice | Why not |
|---|---|
| Default to `/var/tmp` or `/tmp` | Sites clean them, and on diskless hosts they are memory. Results would then vanish with no fault at all. |
| Never call the job done | A cluster with only a shared file system would run nothing |
| Refuse `up` without `--disk` | Stops a command that the manual gives, and the user's only answer may be the same file system |
