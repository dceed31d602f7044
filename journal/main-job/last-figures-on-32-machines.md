# The last figures on 32 machines

## The questions, written before the machines were started

Stand-ins have no round trips, stalls, tunnels or disks of their own, so they cannot answer these.

1. What does `tidewell` take beside 6777516b, with a seed that nobody tuned on? Do its memory and the bound on hot values hold?
2. What do ten losses cost it? And why was [the last attempt slow](../recovery/repairs-on-real-machines.md#tidewell): its cuts, or its heirs?
3. What does one loss cost in a cluster that has had none, and what do checkpoints cost with no fault?
4. What do programs with no hints gain, at the sizes that the targets name?
5. Where is `medium` beside the tight executor and StarPU? Does [summing older terms first](../placement/late-fetches-and-queues.md#the-designs) gain by itself?

One fairly quiet set of 32 virtual machines of 8 cores, whose packets pass through tunnels. *New* is 5e06f862, and the seed is 74093.
The builds took turns, and every finished run gave the right answer. [All runs are kept.](../../experiments/last-figures/runs.txt) A share of the workers' time is from the job's own report.

**Of the targets measured here, only UTS and the main job's bound on hot values are clearly met.**

## The main job

| `tidewell`, calm | New | 6777516b |
|---|---|---|
| Seconds | 126.9, 131.9, 125.4 | 127.8, 129.8, 156.3 |
| Peak, GB | 57.7, 57.2, 57.5 | 56.6, 56.0, 57.1 |
| Million packets | 11.8, 11.5, 11.6 | 11.6, 11.8, 12.0 |
| The most copies that a home sent | 15, 15, 15 | 31, 29, 29 |
| Its most operations | 119, 100, 101 | 418, 422, 366 |

**The ratio of medians is 0.98, so there is no proven gain, and the target of 0.8 is missed.** In the run of 156 s the hosts took 0.6 cores from each machine, and in the others 0.2 to 0.3. Memory has grown by 2%.
Workers spent 30% of their time in tasks, 4% in the runtime, 17% waiting for values, 8% behind the chain and 41% idle beside tasks that were queued elsewhere.
[That is the chain of pivots,](../placement/late-fetches-and-queues.md#where-the-chain-goes) half of which is on the wire.

| `medium`, in turn | Seconds | New ÷ it, by medians | Target |
|---|---|---|---|
| New | 17.9, 16.4, 15.8, 15.1 | | |
| 6777516b | 16.4, 17.0, 16.0 | 0.98 | |
| With no checkpoints | 14.8, 15.6, 16.7, 14.8 | 1.06 | 1.03, probably **missed** |
| Older terms first | 15.8, 16.0, 16.1, 15.4 | 1.01 | |
| The tight executor | 12.5, 13.7, 12.5 | 1.28 | 1.05, **missed** |
| StarPU-MPI 1.4, just before the last round | 30.1, 28.6 | 0.55 | 0.4, **missed** |

- The 13 to 20 checkpoints added 2% to the CPU. The four rounds' ratios were 1.21, 1.05, 0.95 and 1.02, so their cost in time is not sure.
- Summing older terms first gains nothing that four runs can show, and [stays an experiment](../../experiments/last-figures/older-terms.patch).
- [The bisection](bisecting-the-main-job.md#the-bisection) divides the gap to the executor. Even that takes 0.43 of StarPU's time.
- A remote wait on 8 machines took 9.2 and 10.1 µs of CPU, and 6777516b's 9.6 and 9.1. The target of 5 is **missed.** That was not profiled here; [loopback's was](../promises/quick-network.md).

## Losses

Ten machines were cut off for good, 10 s apart from 11 s on, in one run of each build.

| `tidewell` | Seconds | ÷ calm | Millions of tasks loaded after each loss | Run again |
|---|---|---|---|---|
| New | 230.1 | **1.81** | 2.4, 5.1, 6.6, 7.9, 9.9, 11.7, 13.6, 16.4, 17.6, 18.8 | 10.2 |
| 6777516b | 250.5 | 1.93 | 2.5, 3.8, 5.6, 8.1, 9.9, 10.0, 11.4, 11.4, 11.5, 11.5 | 18.3 |

Every attempt saved new work, but **the target of 1.35 is missed.** [A noisier set](../recovery/repairs-on-real-machines.md#tidewell) gave 1.50. The 103 s divide roughly so:

| | Seconds |
|---|---|
| Noticing: 1.5 to 2.4 s for each of the first five, and then 0.75 | 13 |
| Restarting | 8 |
| Repeated tasks, at the calm pace | 20 |
| A slower pace between the losses: warming, repairs, cuts and fewer machines | 24 |
| The last attempt, on 22 machines | 38 |

Repairs took 2 to 24 s, so only two cuts committed between 30 and 115 s. Young cuts carried the job meanwhile.

| From about 23 million tasks to the end | Million tasks a second | Cuts | Cores of a machine's nodes; of the busiest's | Keepers | Taken by its host |
|---|---|---|---|---|---|
| New, calm, on 32 | 0.42, 0.40, 0.43 | 22 to 30 | 2.5; 3.2 to 3.7 | 0.13 | 0.2 to 0.3 |
| New, after the losses | **0.30** | 55 | 2.6; 3.6 | 0.18 | 0.55 |
| 6777516b, after them | **0.30** | 52 | 2.6; 3.5 | 0.18 | 0.62 |

**Wrong guess: that the new code's last attempt is slower.** Over the same tasks the two builds are alike, and no heir stands out. The earlier figures compared different stretches of a job whose first tasks run faster.
How the rest divides among fewer machines, their noise and twice the cuts is not known, since no calm job ran on those 22. In the simulator, 196,608 unknowns run as fast after ten losses as on 22 fresh machines.

One machine was also cut off from `medium` at a random moment, each time in a new cluster. It was never the first, where the commands ran. The cost is the job's time less the calm median, and so is unsure by a second.

| | At, s | Cost, s | Million tasks run again |
|---|---|---|---|
| New | 8.9, 4.8, 14.6, 10.4, 13.5 | 2.8, 3.5, 2.0, 3.8, **5.0** | 0.12, 0.69, 0.07, 0.38, 0.14 |
| 6777516b | 8.6, 4.7 | 3.6, 3.5 | 0.46, 0.76 |

Noticing took 1.5 to 1.7 s, and the restart 0.2 to 0.4. That is just at the target of 5 s, **but only at this size.** The calm `tidewell` cuts about every 9 s in its middle, so there a loss would often cost more.

## No hints

| The H-LU, seconds | Without hints | With them | Ratio; the target is 1.5 |
|---|---|---|---|
| 131,072 unknowns | 16.8, 16.1 | 8.05, 8.08 | **2.0** |
| The same at 6777516b | 23.3 | 8.29 | 2.8 |
| `tidewell` | Cancelled at 320 | 126.9 | **Over 2.5** |

At 131,072 it moves 29 GB against 12, and workers wait for values for 69% of their time. [The unhinted chain](../placement/the-unhinted-chain.md) has the causes.
`tidewell` had by then run 39 million tasks at a steady pace, moved 731 GB and **held 194 GB,** over three times the hinted job's. Its nodes used 1.1 cores of each machine's 8.

Nobody tuned on the next six. Each ran once, and 6777516b not at all: [it was far slower](../recovery/young-cuts-and-placing-on-real-machines.md#no-hints) at a quarter of the size.
The gain is over one machine, whose time is scaled from a run with `--work 100`. The target is 16, or 1.5 times the chain.

| `--work 2000` | Seconds | Gain | GB | Where the workers' time went |
|---|---|---|---|---|
| `radiation` | 18.1 | 15.1 | 3.6 | Tasks 53%, values 19%, beside queued tasks 15% |
| `cholesky` | 18.5 | 14.4 | 17 | Tasks 52%, beside queued tasks 22%, values 19% |
| `rivers` | 32.6 | 8.6 | 7.7 | Beside queued tasks 59%, with 20 million packets |
| `particles` | 63.3 | 1.66 × its chain | 6.5 | Its chain 53%, values 24% |
| `joins` | Cancelled at 60, with about 95% of its tasks run | Under 4.4 | 61 | No report. It held 32 GB, so most machines had most tables. |
| `treaps --work 40` | 4.7 | 1.9 | 4.9 | Beside queued tasks 63% |

**All six miss.** And in `cholesky` **a home sent 23 copies** of one value. Its loop spawns two million tasks at once, so that is probably [the full table of windows](../promises/whole-life-of-a-value.md#still-open), but it was not traced.

| | New | 6777516b | Target |
|---|---|---|---|
| UTS T3L, seconds. One machine takes 5.8, 7.0 and 7.0. | 1.18, 1.16, 1.18: **a gain of 5.9** | 6.1, 4.7 | 3, met |
| `tree-search --seconds 4` | 76.5%, 74.9% | 71.8% | 90%, **missed** |

The search's workers were in tasks for 89% of their time, and idle for 7%. So half of the loss lies inside its tasks, whose time includes what hosts and tunnels take from a core.
