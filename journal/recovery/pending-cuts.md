# Pending cuts

## The problem

A loss repeats the work since the last recorded cut, and a cut is recorded once its *slowest* copy has arrived. [On real machines](repairs-on-real-machines.md) the median machine's copy was there about 1.3 s after the cut, and the slowest after 2 to 3.5 s.
In a calm run the two were 3 and 8 s. But a restart needs only one copy: that of the machine which was lost.

## The options

| Option | Verdict |
|---|---|
| Begin the next cut when all have saved, and let copies queue | The slowest link is nearly full already, so its queue would set the same period. |
| Let a slow machine call its cut young | Its loss would then go back to a checkpoint that grows old. |
| Record each cut twice, before its copies and after | A write to the catalog for every cut of every calm run. |
| At a restart, make the whole cut the young one | That drops the last young cut, while the new one still lacks its slow copies. |
| **The coordinator only remembers it,** and the next order names it third | Chosen |

Each keeper now lists, syncs and audits its part beside the copy, and no longer after it. Its next tick says so, so a cut sends no more messages than it did.
Nothing is deleted for a pending cut, and no record changes. So whatever goes wrong with one ends in the restart that there was before, and a new coordinator simply has none.
It counts for the reasons that a young cut does. Every machine has been audited, and the write that begins the attempt comes after every letter in it.

The partner keeps the files that had come. The rest are sent before the first cut's, and leave no partner behind, or half of the machines would be heirs in effect.

**Its price** is one more read of each new file, from the page cache, since a part is listed before it is sent and needs its hashes. The hashing of streams is gone.

## What it gains

The mean age of the cut that a loss would restore, over all moments and victims, computed from the logs of six runs on 16 × 8:

| Run | Without, s | With, s | Losses that it helps |
|---|---|---|---|
| Calm | 14.2 | 10.5 | 28% |
| Losses, with a third copy | 8.8 | 6.2 | 49% |
| Losses, with paced copies | 3.7; 3.4 | 2.7; 2.5 | 40%; 48% |
| Losses, with no pace | 3.0; 2.9 | 2.4; 2.3 | 28%; 27% |

**Real losses had less luck.** Of 13 with the code in place that spared the coordinator, one restored a pending cut, which saved 3.8 s of work. Most fell while some machine was still writing its part.
That takes about 1 s on the slowest, since a job that follows the quiet machines saves on one thread. Domain 0 saves last, and only once all have answered, so the lost machine must outlive that.

## The checks

| Invariant | Planted fault |
|---|---|
| No cut counts before every machine's audit | `pending-cut-unaudited` |
| A cut is recorded only with its copies | `pending-cut-committed` |
| A whole one is not passed over | `pending-cut-ignored` |

At first 2,000 seeds could miss the first of these: it shows only if an attempt ends while just one machine has not written its part, and the model wrote almost at once.
One machine in eight now has a slow disk, as real ones had, and five of the first 200 seeds catch it.

One pending cut in five cannot be restored there, and the job must end all the same. The real keeper meets `loss_in_copy`, in `tools/chaos/young_scenarios.py`.
Its seeds 1 to 4 passed twice. In three tries, 5 and 6 never saw a cut wait for just the thin link, so the job ended before any fault. We did not find out why, and it is left out of CI.
