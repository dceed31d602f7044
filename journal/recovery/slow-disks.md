# Judging a disk by what another would have taken

One disk at 5 MiB/s stopped all checkpoints of a job on 28 machines, and one that hung stopped submits and restarts too. Both must be left out. But a disk that merely has much to write must stay, and so must all disks when all are slow.

## What to measure

Only the last option was built. The others were rejected by argument, and have no numbers.

| Option | Why not |
|---|---|
| A deadline for each sync, of 40 s and one more for each 5 MiB | At 5 MiB/s every file of a checkpoint is on time, while the cut takes minutes. Where all disks are slower still, all machines go down. |
| The machine that is last in a cut | It may have most of the job's values, and then the next machine inherits them and is last in turn. Its partner is as late as it is. It does nothing for submits, copies or groups. |
| The time that a probe takes | That is the length of the disk's queue, which says as much about the load as about the disk. |
| The rate of each sync, from its file's size | Files begin to be written long before their sync, so a slow disk with little to do seems quick. |
| **The work done while the keeper waited, against a trial on other machines** | |

The keeper samples, at each tick, whether any sync or probe is under way. Once that has held for 12 s of 15, it adds up the syncs that ended and the bytes that the device moved, and works out what they would have cost at another disk's pace.
Counting syncs keeps a sound disk that syncs small files without pause from seeming slow. The device's own count does the same for a small sync behind gigabytes of evicted values, and tells a slow disk from one that hangs.
No disk counts as quicker than 20 ms and 160 MiB/s, so a spinning disk among NVMe ones stays, and a sound cluster asks nobody.

A disk returns by the same factor of five by which it left. A stricter one was the first plan, but a disk whose own pace lay between the two would never have returned from a passing stall. A stay that doubles bounds the flapping instead.

## What to do about it

A slow machine could stay up and only be avoided. But restarts ask it for parts, wait for its old nodes to die, and queue behind its deletions, and each such wait would need a rule of its own. Everything already does without a machine that is down.
So it is counted as down, and the coordinator brings it back whenever a job or a kept file cannot do without it.

## Measured

On one host, with a disk for each machine that is slowed below the page cache. Each is one run.

| Fault | Before | After |
|---|---|---|
| The coordinator's disk hangs | `submit` had not returned after 90 s | 16 s |
| The disk for second copies hangs | The same | 12 s |
| One disk of four at 0.3 MiB/s | No checkpoint in 80 s | Six within 22 s |

It has not run on real machines.

## What the first version got wrong

A model that read it, and the full test run, found these.

- It compared a disk's last 15 s with the others' present, so a stall of all disks could leave one out just after it had passed. Now the disk must still be slow, must be found so twice, and a disk that has lately been slow is no example. That costs 3 s.
- One slow answer from the others, which were busy, let a slow disk back in. Now it takes 15 s of those.
- A queued job that needed a slow machine kept a running one on it. Now the running job loses it first.
- A machine that had been left out could not be retired or drained. Now it is up for that, once no job uses it.
- A mount that held every call, over a folder whose old device was busy, was found only after 40 s, and called slow. A mere look at the folder now has 12 s.
- A slow machine that is needed may still coordinate, and take the copies of new files. That is not mended.
- Without the device's count, a sound disk that is busy for other programs can seem slow. That is not mended.
