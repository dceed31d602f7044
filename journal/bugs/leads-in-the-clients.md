# Leads in the clients that were left

Models testing the clients noted these without a script. Each was judged by reading.

| Lead | Why it stays |
|---|---|
| A solver that a killed Python left open resumes, and the next waits behind it | A named folder resumes its jobs, and `status` names the one in the way |
| `--shared-input` does not enter a link to a folder | The job fails and names the file. To follow links would refuse folders that work today, for a cycle or a large tree. |
| A chain of `--id`s cannot run again once its source is deleted | A new source is another job, and so is its reader. The refusal says so. |
| A future raises `Refused` if both holders of a long text are away for 10 s | `troth wait` exits with 1 there too. Nothing is lost, and `job(id)` gives a new future. |
| Python's `send` does not follow `run` to its next start | A `Job` means one life, and is told that it has ended |
| After `up --restored` in a copy of a launcher's folder, the original folder still works | There is still one cluster, and the user has said that the original will not be used |
| `up --copy` there says that it is no new copy | It has no keepers' folders to make a cluster of |
| A folder that cannot be synced is an error | Nothing in it could be called durable |
| A child that has left its process group waits for ever on an input that was not sent | An end would be made up |
| Checkpoints from before `--resume` are not taken over | They have no name, and were matched by a [watcher that gave wrong answers](../interfaces/resuming-by-name.md). The old command is refused, so no work is repeated in silence. |
| `--resume` with `--out` inside a `--shared-input` folder is refused | Its files are then new inputs, which the refusal names |
| The StarPU benchmark's ranks have no authentication | MPICH's own sockets have none, so a key at the meeting point would protect nothing. No part of Troth listens there. |

Two are open, and were not reproduced. Two calls of `troth run` in one step count themselves in `--disk`, so with different disks they take one meeting folder. And `run` does not notice SIGTERM within a backlog of emitted files.

Three were mended by reading, with no test. `send` adds its upload's time to its patience. `SLURM_CLUSTERS` no longer reaches `squeue` and `scancel`, where it could name another cluster's job. A full disk no longer passes for another task's claim to write the report.
