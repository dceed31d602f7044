# Two copies on two file systems

## The problem

Up to 4e8ca06 only `up --hosts` looked for a shared folder, and only on a host with no disk yet. Under Slurm, in a `run` with no `--dir`, for keepers that were started by hand
and in every repair, a job was `done` with both copies on one file server. The report said so only if the client's host could see both.

## Where to test

| Option | Outcome |
|---|---|
| In each launcher | Three launchers, and none for keepers that are started by hand. It cannot choose another pair. |
| Just before `done` | Complete, but it refuses after hours of work. |
| **Wherever a second copy is placed** | Chosen. A job's program is placed by the same code before the job is accepted, so the refusal comes at `submit` with no more logic, and repairs are covered. `up --hosts` calls the same test, to say so sooner. |

A result that finds no second file system waits on its first, as it does when no second machine is up. Failing the job would throw the work away.
The answer for a pair lasts until either keeper restarts. A new pair costs two handshakes and four calls.

## What counts as shared

Seeing the other's file is not enough: a host may have another's local disk mounted. The file must show on the device of the seeker's own folder.
Not seeing it at the other's path is not enough either, since hosts may mount one export at different paths. So each tail of that path is tried below each folder above the seeker's.
The name is random, so a wide search finds nothing false. Containers that each see only their own part of a volume stay hidden.

## Who is exempt

| Option | Outcome |
|---|---|
| Only `--machines` | Refuses everybody who tries the manual's commands for real machines on one host |
| The same host name and boot id | Refuses containers on one host, which have their own names |
| The same boot id | Lets hosts that ssh or Slurm gave out share unasked, if they are containers |
| **The same boot id, and among launched keepers the same host name** | Chosen |

The exemption is of the whole cluster, and not of a pair. Two keepers on one host of several would otherwise hold both copies, beside a machine with a disk of its own.
