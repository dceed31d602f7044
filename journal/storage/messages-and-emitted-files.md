# Messages and emitted files

## The problem

Nothing could enter a running job, or leave it before its end. An inversion loop paid 13 s for a new job at each solve, and one resonant frequency cost a sweep all of its files.
The target was 50 ms for a send, a task, an emit and a get, with G9 holding under every fault.

## In the runtime

| Option | Why not |
|---|---|
| A new effect of a task | It would have to be hashed, muted in replays and rehearsals, and saved with a running task. A checkpoint would also have to wait for, or hold, each file that is not yet confirmed. |
| A promise that the keeper sets | After a restore nobody knows to ask for it again |
| A withheld task that the housekeeper ends, as for groups | The housekeeper would fetch, read back and allocate values of 32 MB, outside the budget's rules |
| **A task that a worker takes up twice** | Chosen. Until the second time it has not started, so cuts, replays, eviction and groups needed no change. |

None of the others was built.

Only domain 0 waits for messages. At first any domain was to. But the bundling of groups walks values while the job is quiet, and a message to a domain that had already
answered the second wave would have started tasks under it. Through domain 0 a message comes between two steps of the housekeeper, as a group's result does. That costs one hop.

An emit writes its value to an envelope and then unpins it. To hand the keeper the pinned bytes would save a write, but a job that emits faster than the cluster copies would fill its budget with values that cannot be evicted.

A group that waits for a message keeps its machine. If the sender first wants the file of a group that has no machine, a hint has made a deadlock. So such a group fails after 3 s, and the job goes on without groups.

## In the cluster

| Option | Why not |
|---|---|
| A log for each job on two machines, with only its length in the catalog | A second way to heal, drain, retire and delete |
| A record and a replicator for each letter | With its copies' paths a record has about 350 bytes, and a catalog in a file is written whole at each commit. A new coordinator would make three calls for each letter. |
| **Pages of up to 64 letters with the same holders** | Chosen. A row has about 55 bytes, and everything after the commit is what results have. |

Letters have no provisional marks, which would cost two more trips and four more syncs. The price is that a stopped cluster cannot tell a confirmed file from one that was only copied, nor whether it has them all, and says so.

Both holders sync at once. Results could not, since a file leaves the cache as it is kept, just when the second holder may have found it there. The server now opens a file before it answers.

The keeper's socket to a node dropped whatever did not fit. That was harmless for a few short lines, and would hang a job with thousands of answers, so it now queues.

## Measured

`bench/messages.py`, with every process of the cluster and Python on two cores. Compilers kept both cores busy throughout, with a load of 75 to 230 on the 32, so these are upper bounds.

| Machines | Array | Median ms for a turn |
|---|---|---|
| 1 | 64 KiB | 101, 123 |
| 2 | 64 KiB | 108 |
| 3 | 64 KiB | 68, 73 |
| 3 | 1 MiB | 93 |
| 1; 3 | 4 MiB | 179; 166 |
| 1; 3 | 32 MiB | 692; 770 |

On a quiet 32-core EPYC virtual machine, at ec9ac9c4, with 64 KiB:

| Machines | Median ms, three runs | 95th percentile |
|---|---|---|
| 1 | 32.6, 25.9, 25.4 | 41.9, 34.3, 31.8 |
| 3 | 32.6, 28.2, 34.4 | 41.5, 38.3, 42.5 |

A wrong guess: that checking the program before each emit would be the largest cost. All hashing was 2% of the samples. On one machine, creating files was 24%, mostly in ext4's search past inodes that were lately deleted, and `fsync` 11%.
A turn has about twenty round trips, so on a network of 2.5 ms it cannot meet the target. Carrying small letters inside the requests would save about seven.

## Files of a run that is resumed

At first the final cut of `troth run --resume` wrote the emitted files from the keepers' folders. A SIGKILL skipped that, and so the next run, whose checkpoint counted them as emitted, ended well without them, or beside older files of their names.
Holding a checkpoint back until the command has written its files would tie commits to a client. Instead the keeper leaves each envelope in `--checkpoint-dir` before the task goes on, and the next run writes what `--out` lacks. That costs a third copy and two syncs for each file, only with `--resume`.

## The parts and special cases in 0.4.0

| Step | Where |
|---|---|
| Each call spawns a task. When a worker first takes that up, it only writes the value to an *envelope* on the disk, or asks for the message. The task then lies in no queue. To a checkpoint it has not run, so a later attempt asks again. | `runtime/task/letters`, `runtime/job/mail`, `aftermath` |
| The machine's keeper checks its copy of the program, and posts up to 64 files at a time to the coordinator. The root's keeper waits there for messages. | `keeper/node/attempt_mail`, `mail_carrier` |
| The coordinator has two machines sync them, at once, and then adds their names and checksums to a *page* in the catalog. Only then does anyone hear of them. A page's files have the same holders, and are copied again as a result is. | `keeper/coordinator/mail/mailbox`, `mail_desk` |
| A reader waits at the coordinator, and fetches from a holder | `cli/correspondent` |

| Where | Notes |
|---|---|
| [Groups](../../docs/programs/groups.md) | Any run of a group may emit its files. A group that has had nothing to do but wait for messages for 6 s in all starts again in the trunk. |
| `troth run` | To send, give it `--dir`, and ask `troth jobs` for the id. If the job [starts again for its standard input](../../docs/cluster/operations.md) it keeps its messages, and `send` is refused only in between. |
| `troth run --resume` | Each message and emitted file also stays in `--checkpoint-dir` for as long as the job can resume. A run that [goes on](../../docs/cluster/launching.md) has them all, and writes those that its `--out` lacks. To send, give as `--dir` the folder `troth-run-*` in `--disk` or `TMPDIR`, or `troth-slurm-*`. |
| `submit --out` | A machine writes the emitted files there too, once the job is done. `--input NAME=@JOB/FILE` reads only the files of a result. |
| A direct run | Files go to `TROTH_OUT` or the current folder. The messages are the files of the folder `TROTH_MESSAGES`. Move each there once it is whole. If the two folders are one, it fails the job to emit over a file with other bytes, or to receive a name that it has emitted. |
| A job that is [set aside](../../docs/cluster/catalog.md) | `troth result` of that name writes its emitted files, and a running cluster replaces no file with them. A name that has two contents gets eight digits in front. If an earlier release made the result, only a stopped cluster gives those, and a running one exits with 1. |
| A stopped cluster | `troth result` writes the emitted files that its folders have. A result says how many there are, and the command exits with 1 if any is missing. Without a result it always does, and replaces no file. |
