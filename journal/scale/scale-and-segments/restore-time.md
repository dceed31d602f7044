# Additions to [restore-time.md](../../recovery/restore-time.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Where a loss's time goes

A loss in `tidewell` on 32 real machines of 8 cores cost detection and 10 s, from a checkpoint "2.9 s old". I first suspected a slow restart. But that age was
counted from the commit, and the 4.4% of tasks that ran twice are 8 s of the job. So the report now gives the time of the cut, and when the job had caught up.

These changes went in together, so none has a figure of its own:

- The interval runs from cut to cut, where it had begun at the commit. Idle cores lower a checkpoint's price by the square of the busy share.
- Copies go at 96 MiB/s at least, where it was 48.
- A part that has lost its copy is sent more slowly than a checkpoint, since the job has all its inputs to fetch again just then.
- Restored tasks ask for their inputs most urgent first, and the cache of copies starts at the size that it had grown to.

One run on another set of machines then gave detection and 6.9 s:

| Part | Seconds |
|---|---|
| Until every node ran | 0.7 |
| The age of the cut at the fault | 4.4 |
| The rest: cold copies and pages, and a machine fewer | 1.8 |

The age is the lag from a cut to its commit, 3.8 s on average, and up to one interval more, 5.1 s. Of that lag the slowest machine took 0.9 s to write. The rest was
copying, of 70 MB a machine on average, at a pace that allowed 2 s. A loss at a worse moment would have cost up to 4 s more.

**A wrong guess.** The lost copies were spread over 16 s. No checkpoint can commit before they arrive, so a second loss in that run went back 26 s.
Allowing them 4 s changed little: on 16 real machines the first commit still came 14 and 17 s after its cut, and two losses cost 6.0 and 23 s.
The heir sends two parts, about 0.85 GB, and [one connection carries 60 MB/s](../../transport/transport-lanes.md) there. So a repair now uses up to four connections, and an
ordinary copy two. That has run only on stand-ins.

## A long history

`film` has one coroutine that awaits 4,000 frames. Its history was capped at half the budget, and is now bound only by a quarter of the disk's room.
A restore read each spill twice, once to check it and once to replay it, and now reads only the names first.
These are on four stand-ins of two workers, on a busy host. One machine is stopped 6 to 8 s into a job of 10 s.

| Frames | Copies take up to | Seconds beyond detection | Of those, to restore and replay |
|---|---|---|---|
| 256 KiB | 2 s | 4.5 | 0.2 |
| 256 KiB | 1 s | 1.8; 0.3; 0.2; 3.6 when it was the coordinator | 0.2 to 0.4 |
| 1 MiB, which is 400 MB/s of history | 1 s | 8.5, the coordinator; 6.0 | 0.6; 1.2 |

## What checkpoints cost

The H-LU of 131,072 unknowns, on one host, one run each. Times were too noisy to compare, so this is CPU, of nodes and keepers.

| Stand-ins | Checkpoints | With them, s | Without, s |
|---|---|---|---|
| 1 × 32 | 8 | 250.0 | 245.3 |
| 8 × 4 | 7, which copied 2.3 GB | 322.0 | 315.6 |

That is 2%, and nothing above lowered it: the keepers took 9.0 s before and 9.2 s after. Writing past the page cache, and TLS in the kernel, are the next to try.

On 64 real machines of one core, with a system each, six checkpoints took 45.7 s against 38.3 without. Their bytes outlived the 8 s that count as young, and so were
priced as free. But such machines salvage their work, and a checkpoint serves only the one that is lost. So a domain with no dealings now prices every byte.

Three seconds need a cut that is under 1.5 s old. To try, in this order:

1. Restore from the newest checkpoint that is whole among the survivors, committed or not. Only the lost machine's copy then matters, and not the slowest one's.
2. Copy each file as soon as it is written, and not once the part is.
3. Spread each machine's copies over several partners. A repair would then be shared too.
