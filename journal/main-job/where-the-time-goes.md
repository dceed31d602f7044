# Where the main job's time goes

## The questions, written before the machines were started

Stand-ins on one host have no round trips, stalls, tunnels or separate disks, so they cannot answer these.

1. How far is `tidewell` on 32 machines of 8 cores from the least time that those very machines could need?
2. Is there a long tail in any phase, and are the machines busy, sending, on the disk or waiting before it?
3. What is the last chain of tasks made of, at full size?

## The run

Commit 6777516b, before any speed work of this version. One set of 32 virtual machines of 8 AMD EPYC cores, whose packets pass through tunnels.
`troth-hlu --profile tidewell --seed 3` ran twice, with checkpoints and encryption. Both gave the stored digest, in one attempt.

| | Seconds | How it was counted |
|---|---|---|
| **The job** | **165.7, and 152.8 with `--trace`** | The table below is of the second. Quieter sets have taken 118 to 134. |
| **The limit: its kernels on all 256 cores** | **31.1** | 6.31 × 10^12 steps at 1.26 ns, the harmonic mean of `troth-hlu-check` on each machine. The job took 5.3 and 4.9 times that. |
| Its longest chain of kernels | 24.5 | 1.96 × 10^10 steps at the median machine's 1.25 ns |
| Its 243 GB on the wire | 28.5 | 266 MB/s a machine, from 107 to 450: `iperf3` from every machine to four others at once. Other places would move other bytes. |
| The chain that it had, with no stall | 47 | Its 27.1 s of running, and 14,130 flights of 1.39 ms, which is `troth-bench hop` on the idle cluster |

## The table

From `bench/time_table.py`. Assembly and the forward solve run among the pivots. Times are since submission. Shares are of all cores' time, from the last phase's 90% to this one's.

| Phase | Half done, s | 90% | Last | Tasks | Rest of the nodes | Keepers | Rest of the machine | Waiting for the disk | Idle | Disk busy | The last, and its work ÷ the mean | The busiest's |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Pivots, first quarter | 47.7 | 48.0 | 48.0 | 28% | 2% | 2% | 18% | 0% | 49% | 1% | m4, 1.0 | 1.6 |
| Second quarter | 81.8 | 82.4 | 82.4 | 34% | 3% | 2% | 17% | 0% | 45% | 1% | m27, 0.8 | 1.8 |
| Third quarter | 116.1 | 116.4 | 116.4 | 31% | 3% | 2% | 15% | 0% | 48% | 1% | m27, 0.8 | 1.6 |
| Last quarter | 146.5 | 147.1 | 147.1 | 25% | 5% | 2% | 12% | 0% | 57% | 1% | m24, 0.8 | 1.5 |
| Backward solve | 152.2 | 152.5 | 152.5 | 5% | 2% | 1% | 6% | 0% | 85% | 3% | m3, 2.1 | 2.3 |

- *Rest of the nodes* is the runtime, sending, checkpoints and spinning. A task's time is by the clock, so it takes in some time that the host stole, and this column reads low by that.
- *Rest of the machine* is 16% over the job: 9.4% for the tunnels and the kernel, and 6.3% that the hosts stole.
- Of the workers' time, by the job's report, 28% was in tasks, 49% on messages or idle while a value was on its way to their machine, and 23% idle with nothing on its way.
- A ready task typically waited under 0.5 ms for a worker, and the slowest 1% over 65 ms.

**There is no long tail.** It is under 0.1 s in every phase, since all machines follow one chain of pivots. The last of each quarter had no more work than the mean, and waited for that chain.
In the backward solve the last had twice the mean, but the machines were 85% idle. No disk was waited for, and nothing failed.

**The machines mostly waited,** so what must change is how they coordinate.

## What they waited for

The last chain had 60,062 tasks, and reached from the job's first task to its last.

| On that chain | Seconds | Count | Mean |
|---|---|---|---|
| Flights between machines | 93.0 | 14,100 | 6.6 ms |
| Running | 27.1 | 60,062 | 0.45 ms |
| Queued for a worker | 17.2 | 55,473 | 0.31 ms |
| Spawned on the same machine, and then waiting for a value that had been made already | 15.1 | 856 | 17.6 ms |

| A flight took | Under 2 ms | 2 to 5 | 5 to 10 | 10 to 30 | Over 30 |
|---|---|---|---|---|---|
| Flights | 2,834 | 5,845 | 3,711 | 1,418 | 322 |
| Seconds | 3.7 | 19.8 | 25.6 | 21.6 | 22.2 |

The typical flight took 4.0 ms, the slowest 1% over 55 ms, and the slowest 512 ms. An idle cluster's takes 1.4.

- **Flights are slow in two ways.** The 12% that took over 10 ms cost 44 s. The others took 4.0 ms on average, nearly three times an idle flight, which is 32 s more than they need.
- **The runtime left five machines nearly idle,** and rightly: their hosts stole 16 to 31% of their time, even so. They ran 2% of the tasks' time. That alone moves the limit to 37 s.
- **The chain still passes through poor machines.** Three of those five were at an end of 1,510 of its flights, which averaged 9.4 ms. Six busy ones lost 7 to 12% to their hosts, and their flights averaged 11 to 16 ms. For the eleven with the narrow strips it was 5.3 to 7.1.
- **Late fetches cost a tenth,** although the job has hints. Nearly all follow a task that unfolds a sweep, such as `replace_guesses` or `descend`.

## Wrong guesses

- That tracing 57 million tasks would slow the job enough to spoil the table. The traced run was the quicker, so the set's drift is larger than that cost.
- That tasks without a priority could count as the first phase. They make the digest and end last, so on stand-ins the first quarter seemed to end with the job. The tool leaves them out of the phases.

## What stands in the way

Twice the limit is 62 s, and the chain with no stall and no queue already takes 47. So reaching it needs fewer crossings as well as quicker ones.
In order of size: stalled flights, 44 s; ordinary flights behind other bytes, 32 s; queues, 17 s; late fetches, 15 s; the backward solve, 5 s, which overlaps with those.
