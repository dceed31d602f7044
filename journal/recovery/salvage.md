# Keeping survivors' work

## The problem

Once checkpoints were [priced honestly](../scale/many-systems.md), a job of many small systems saved only every 15 s or so. Cutting off one of 16 real
machines then took it from 26.1 s to 45.1, and 57% of its tasks ran twice. Fifteen machines threw away work that had nothing to do with the lost one.
Frequent checkpoints cost a sixth of the time, so neither end of the dial met both targets.

## Options

| Design | Verdict |
|---|---|
| Checkpoint every second or so | 96 systems of 4,096 unknowns took 36.8 and 40.3 s without any fault, where rare ones give 32.1 to 35.6 |
| Re-run from a log | [Built earlier](rerun-or-roll-back.md): 12% more CPU and up to five times the memory, in every job |
| Save a self-contained system as its first task alone | Not built. It needs every promise tagged with its family, and a long system would never be saved. |
| Roll back only the machines that the lost one has influenced | Not built. It needs a cut among the survivors, and so agreement on who they are. Results gathered along a chain of machines would also taint them all. |
| **A machine that has had no dealings since the checkpoint saves a newer part by itself** | Chosen |

The last is the one before it, with groups of one. It costs nothing until an attempt ends, and the coordinator takes no part. Any mixture of old and
salvaged parts is a state that the job could have reached, so a salvage that is late, damaged or on the wrong machine is simply not used.

## What it gave

| Real machines of one core | No fault, s | One lost, s | Of that, detection |
|---|---|---|---|
| 16, before | 26.1 | 45.1 | 2.2 |
| 16 | 26.7 | 30.1 | 2.3 |
| 500 | 30.5 | 35.4 | 3.5 |

One large system gains nothing, since all of its machines talk all the time. They refuse at once, so it loses nothing either.

## The traps

- **The quiet must be counted from arming, not from the cut.** A release from the next epoch can reach a machine before its own epoch turns.
- **A release is a dealing.** Its receiver frees a value that the sender, once rolled back, needs again.
- **The domain must stop listening.** A set that arrives during the scan has an old stamp, so it would be saved, and then made again by its sender.
- **It must stop talking too,** or its new epoch raises a neighbour's twice, and that one miscounts its tasks.
- **A cut that is under way is finished, not replaced,** because a worker may be recording a task for it. Review found the same race where a cut had been
  given up, which was older than this design: a task ran twice after a restore. A record now checks which cut it is for.
- **The application must be quiet.** Gathering results in groups of 32 systems linked each machine to its neighbour. The groups are now machines.

Four planted faults each fail the simulator. One of them, ignoring arrivals, passed all 16 runs on real processes.

## What is left

- One stolen task, or one result sent, costs both machines everything since the checkpoint. That is usual near a job's end.
- `tasks_rerun` compares the last sample with what was restored. A salvage is newer than the sample, so it often reads 0 although the lost machine's work ran again.
- A tenth of 128 machines with 16 workers on each core, the coordinator among them, took a job of about 30 s to 67. Every machine had begun 16 systems, so few could be stolen whole.
