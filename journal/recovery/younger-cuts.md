# Younger cuts, and a saver on several threads

## The problem

A destroyed machine added about 12 s to `tidewell` on 32 real machines, and the target is 5. [The last measurement](../scale/scale-and-segments/restore-time.md)
put most of it down to the age of the cut that the job goes back to. That age is on average the *lag* from a cut to its commit, and half the *period* between cuts.
Each step of the lag waited for the whole of the one before: scan, write on one thread, copy over one connection for 2 s, sync every file, commit. Only then did the interval begin.

**The roofline.** A real machine had 70 MB a checkpoint, and a pair carries 100 to 140 MB/s, so the lag need not pass 0.7 s, and less as checkpoints shrink.
On one host the limit is the page cache, about 1 GB/s a thread, and then the disk that must sync it.

## What was built

| Change | Why this way |
|---|---|
| A node announces each file when it is finished, and the keeper sends it at once | The part's own copy still asks what the partner lacks, and records the part only when all is there. So nothing depends on the early copy, and older programs, which announce nothing, still work. |
| Files start at 8 MiB, and grow to 32 | One file goes by one connection. Smaller ones would make the archive crowded, and their survivors would be written again. |
| Several paced connections, of 48 MiB/s each, to a total of 96 MiB/s or the checkpoint in a second | [A connection is a pipe](../transport/transport-lanes.md) of 60 to 75 MB/s there, so none builds a queue. A repair has four seconds. |
| `sync_file_range` on each file, and `fsync` beside the copy, of new files only | An early `fsync` would use up the file's error, which the later one must report. |
| The scan is shared by runs of cells, and the writing by files | A compare-and-swap on a block's place decides which thread writes it. Each scanner has files of its own, so there is one for each 65,536 cells at most. |
| The interval runs from cut to cut, and idle cores cut the price by the square of the busy share | On real machines the H-LU took 7.3 s with checkpoints and 7.6 without. |
| A restore reads little ahead after it skips a block | Each pass over a file's small records had read all its blocks too. It was not timed alone. |

A partner remembers which files came for which checkpoint, and deletes them with it. Otherwise a node whose disk fills at each try would fill its partner's too.

## Figures

All are from a quiet host of 32 cores with its folders on a disk, in three alternating runs. Seconds from the cut to the commit, for values that a job holds:

| Held | Machines × workers | Before | After | Restore, before | After |
|---|---|---|---|---|---|
| 3,200 MiB of 64 KiB | 1 × 32 | 4.40, 3.75, 3.82 | 1.25, 1.31, 1.31 | 0.62, 0.55, 0.56 | 0.52, 0.45, 0.47 |
| 1.3 million of 128 bytes | 1 × 32 | 0.97, 1.02, 0.99 | 0.27, 0.28, 0.32 | 0.77, 0.71, 0.75 | 0.74, 0.69, 0.71 |
| 1,600 MiB of 64 KiB | 4 × 8 | 2.91, 3.00, 3.08 | 1.45, 1.51, 1.44 | 0.33, 0.32, 0.30 | 0.29, 0.30, 0.33 |

The first two rows have no copies, so they are the gain of the threads and the early sync alone. The first now runs at 2.6 GB/s, sync included, and I did not find out whether the disk is what limits it.
The third is mostly the pace. The interval plays no part in any of them.

`medium` on 8 × 4, with no fault. A cut's time is taken to be when its first file appeared, which leaves out the drain and the scan.

| | Lag | Period | Mean age | Saved, GB | CPU, s | Seconds |
|---|---|---|---|---|---|---|
| Before | 1.87, 1.80, 1.83 | 3.0 | 3.69, 3.35, 3.38 | 5.1 | 967, 944, 949 | 32.4, 31.3, 32.3 |
| After, with an interval of 30 times the price | 0.71, 0.62, 0.62 | 0.85 | 1.22, 1.12, 1.13 | 8.5 | 966, 957, 968 | 33.0, 33.2, 32.9 |

**A wrong guess.** I expected the shorter period to be free. But the slow commit had been rationing checkpoints: without it, they used much more of the 3% that the price allows, and that job, whose
cores are mostly busy, was 2% slower. So the interval is now 60 times the price, and small records are written 256 KiB at a time. A half-idle job then has the interval that it had, less the lag.
**That job has not been timed since,** and the runs below also had 30.

## The rest of a loss

The H-LU of 32,768 unknowns on eight stand-ins that shared four cores of a busy host. One machine was killed, and a second then stopped. Two runs of each build:

| Step, seconds | Before | With early copies and threads | And the interval |
|---|---|---|---|
| Detection of the killed one | 0.03, 0.03 | 0.03, 0.04 | 0.05, 0.03 |
| Detection of the silent one | 2.14, 2.04 | 1.87, 2.13 | 2.04, 1.98 |
| From the order until all run, after each | 0.28, 0.50; 0.31, 0.44 | 0.29, 0.42; 0.40, 0.59 | 0.43, 0.60; 0.33, 0.46 |
| Until the first commit after that | 1.0 to 1.5 | 1.0 to 1.1 | 1.0 to 1.2 |
| Thousands of tasks run twice, for both | 76, 48 | 47, 22 | 34, 41 |

Two runs cannot separate the last row from where in a period each fault fell. Cold copies do not show over loopback; on real machines they and the missing machine were 1.8 s.
So a silent loss there should now cost 2.1 to detect, 0.7 to restart, 1.2 to 1.5 for the age and those 1.8: **about 6 s, which misses the target, and is not measured.**
Nor is the effect of the faster copies on a real job's urgent values.

A restore already loads each file on a thread of its own. Of 1.5 s for the small values on four busy cores, 0.8 was the pass that rebuilds them, in which one task with 1.3 million arguments is one record,
and 0.25 was the claims' two walks over all cells, on the agent's thread.

## Not built

- **Several partners for one machine.** A pair's rate would no longer bound the lag. But a part would then be whole nowhere, so a restore would begin by gathering it, and
  [far more pairs of losses](keeper-checkpoint-copies.md) would be fatal.
- **A window in place of a pace,** which would suit fast networks by itself. One large enough for the real machines' round trip would keep 2 ms of queue on a gigabit link, for every peer.
- **Keeping surviving copies of values** across attempts, which is the 1.8 s. It needs a store from which a restore reads values on demand.
