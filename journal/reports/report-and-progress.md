# Progress, advice and the critical path

## Progress

A program says `troth::progress(fraction)`, and the job shows the largest value. Adding up shares would suit many independent systems better, but a
sum must be saved in checkpoints and must not count a replayed task twice. A maximum needs neither, and rides on the reports that keepers already merge.

That failed for sweeps. Programs guessed the order in which their systems would run, and `troth-hlu --systems 4` showed 96% at half of its run.

| Option | Verdict |
|---|---|
| A sum of shares | Still needs saving, and two racing runs of a group would both count. Not built. |
| Count the groups that are done | Says nothing for four systems on four machines, or without groups. Not built. |
| A maximum for each part, as a string with a character for each | Chosen. It is at most 4 kB, and a machine sends only the stretch that it has. |

Four systems of 16,384 unknowns, on stand-ins of one worker, in single runs:

| Share of the run | 25% | 50% | 75% | 95% |
|---|---|---|---|---|
| Two machines, with groups | 23% | 47% | 73% | 89% |
| Two, without | 23% | 45% | 75% | 90% |
| One | 23% | 47% | 69% | 90% |

## Time by function

Counting every task would add a load and a store to a path of about 150 ns. The clock is already read for every task over 4 µs and for one short task in 61,
so only those are counted, a short one for 61. Nothing is added to an untimed task.

## Advice

The old rule said "more machines would help" whenever workers were 70% in tasks. Two runs on two workers of a busy 32-core host show why that is not enough:

| Program | In tasks | Run | System time |
|---|---|---|---|
| A tile Cholesky of 4,096 with `OPENBLAS_NUM_THREADS=8` | 98% | 19.2 s | 70.8 s |
| 40,000 tasks that each copy 512 KiB | 97% | 0.40 s | 0.29 s |

Both now get another answer, from CPU time, system time and the bytes that tasks read. The first try blamed the kernel for any short job, whose
system time is page faults at its start, so CPU time now counts only in a run of 2 s. The thresholds for a second machine, a tenth of the reads
crossing 10 Gbit/s and 50 µs a hop, are estimates and were not fitted to runs. The tenth is near the main job's share, 230 GB of about 1.9 TB.

## The critical path

Three things broke it. A coroutine's first stretch had its parent overwritten by the maker of the first value that it awaited, often its own child, so the
walk went in a circle and stopped. A task whose inputs were all set before it was spawned recorded none of them. And a task that only found that an input
had yet to be fetched left a record with no cause. The walk now takes the other cause when one leads nowhere, and the command says whether it reached the first task.
