# The time of a restore

## The problem

A loss should cost its detection and 3 s more. That has two parts: the restore itself, and the work since the last committed cut.

## Where the restore's time goes

The job has two million small tasks that wait on two machines of four workers, which is the worst kind: many records and few bytes.
One node is killed after the first checkpoint. The time is the second attempt's `running_at` less its `began_at`. All runs were on a
32-core virtual machine with a load average of 30 to 70, so only alternating runs are compared.

| Step, in one run | Seconds |
|---|---|
| Read and check the files | 0.38 |
| Rebuild cells and tasks | 0.87 |
| Claims | 0.17 |
| Publish and queue | 0.28, in each machine in turn |

| Change | Before | After |
|---|---|---|
| Rebuild the files in parallel | 2.52, 4.08, 2.93 | 3.59, 3.49, 2.98 |
| That, and send each wave's question on before acting on it, and keep unclaimed values private | 2.43, 2.70, 2.54 | 1.89, 1.87, 1.82 |

I expected the parallel rebuild alone to halve the time, and it showed nothing. Each machine has only a few files here, and the host had no idle cores.
It stays because large parts have hundreds of files, but that gain is not measured.

Jobs with fewer, larger records restore sooner. Eight `small` H-LUs on three machines, 1.2 GB in all, took 0.43 s after a node was killed, and a
coroutine that had awaited 1,400 values of 256 KiB took 0.21 s.

## What is still missed

In that H-LU the cut was 5.1 s old at the kill, so the repeated work was ten times the restore. The interval is thirty times what a checkpoint wastes;
see [checkpoint-cut.md](checkpoint-cut.md). Meeting 3 s there means paying more for checkpoints in every run, which was not tried.
