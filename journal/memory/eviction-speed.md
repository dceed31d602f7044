# What evicting costs

## The problem

`troth-hlu` in half of its memory should take at most 1.25 times its roomy time, and took 1.4 to 1.7. With 131,072 unknowns it reads 7 GiB back. From the page cache that is
about 2 of its 261 core-seconds, so copying was not the cause. Timers showed the steward busy for a fifth to a third of the time, so nor was that.

## Changes

One node of 32 workers on a quiet EPYC virtual machine, once each unless two are given, with the files in the page cache. Every digest matched.

| Seconds | 131,072 unknowns in 655 MiB | 524,288 in 2,800 MiB |
|---|---|---|
| Roomy | 8.34, 8.42 | 48.7 |
| At first | 14.1, 14.1 | 69.2 |
| A running task passes the held ones | 12.5 | 67.2 |
| And held tasks all go back to the queues when there is room (not kept) | 12.5 | 61.2 |
| The same, with no advice to the kernel (not kept) | 12.4 | |
| Passing, and a task that becomes ready does not date its inputs (not kept) | 12.8 | |

- **The queue of held tasks never emptied.** Newcomers queue behind it, so one brief shortage held tasks for 80% of the run. Allocations slept in it for 453 of 2,214 core-seconds. They now pass it.
- **The heap gave pages back under its lock.** Evicting leaves small holes, and each takes a system call that interrupts every core: 5,200 at 32,768 unknowns.
  A quarter of all samples were of threads that yielded. Holes now go back outside the lock.
- **A checkpoint copied cold blocks.** It now links their files. A simulated job of 24 MiB wrote 43, and now writes under 28. A file of which a quarter has died is still copied from.
- Sending all held tasks back gained 9% in one run and nothing in another. A task that never fits would then go round for ever, and the job would never be quiet. It needs a rule for that first.

## Several times the budget

Three runs each on that machine, at ec9ac9c4.

| Job | Roomy, s | Over its budget, s | Ratio of medians |
|---|---|---|---|
| Holding values, on 4 cores | 0.46, 0.42, 0.43 | 0.82, 0.80, 0.86 | 1.9 |
| `troth-bem` with 131,072 unknowns, on 4 cores | 4.85, 4.48, 4.79 | 8.12, 8.22, 8.64 | 1.7 |
| Making one large file, which was not compared | 1.11, 1.04, 1.32 | 1.80, 1.62, 1.96 | 1.6 |
| Tasks that nap for 10 s, with 3 times the budget on 8 machines | 10.5, 10.5, 10.6 | 11.2, 11.1, 11.1 | 1.06 |

The other answers matched. With its folders on tmpfs, the last job fails within 4 s from 1.2 times the budget. At 0.9 with a machine lost it had not ended there after 49 s, and took 12.4 on a disk.

## Misses

- **The aim is missed.** With all three changes, 131,072 unknowns took 13.2 s, although the time in tasks fell from 348 to 308 core-seconds. 1,048,576 took 133 s and 10,376 MiB when roomy.
  In half of that it had not ended after 200 s, with four fifths of the cores idle. In that build the producers' level rose only once half a budget had been read back, which may be the cause.
  From 256 MiB up it now rises at the first eviction, as in the table's runs. It then took 175 s, or **1.32 times**, with the same digest, and read 72 GiB back.
  That was one run, of a later commit than the roomy one. Jobs on several machines never raise the level, and may idle in the same way.
- A job must stall several times before new values may go. At 32,768 unknowns that idled the workers for 0.9 of 2.85 s, against a roomy 1.35.
- At 524,288, workers idled for 114 to 133 core-seconds with nothing held, against 10 when roomy. The cause is not known.
- Reads are not batched, and victims go by age and not by their readers' priority. No disk slower than the page cache has been timed.
- Streams that are read backwards or shuffled used to fit by stalling. They now send a third to two thirds of their data through the disk, and take 1.2 to 1.3 times as long.
- A gather cannot reach 150 bytes an input: a cell takes 128, its value 64, and its waiter and handle 56, before any producer is counted. Finished inputs would have to be folded into their reader.
- No forecast was deleted. Eviction helps neither values under 2 KiB, nor unfinished tasks, nor a machine whose folder is on tmpfs, and by reading each forecast still serves one of those.
  Without the search for a lock's waiters, a loop that spawns under its consumers' lock would wait through the doubling steps of a standstill.
