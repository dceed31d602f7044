# A thousand machines

## The questions, written before the machines were started

[The rehearsal](rehearsal-for-a-thousand.md) had 64 machines, and [the largest run](large-crews.md) 500. Stand-ins share their cores and pay nothing for a packet, and one host runs out of threads at 1,000.

1. What share of 1,000 cores does one connected job keep, with and without a machine falling silent every 10 s? We expect 55 to 65%, and 30 to 40%. Is that more than 6777516b keeps?
2. Do 4,000 systems keep 80%, and do the batches that grow with the crew lift tiny systems from 54%?
3. Does a hot value reach 8,000 readers within twice a plain broadcast's time, and do its bounds hold?
4. How soon is a silent machine given up, and is a healthy one ever?
5. What does the coordinator take of its core, and how long does a job take to start?
6. At what pace does `tidewell` go as one system? 494 machines took 37 s for a thirty-second of it, so we expect it to need over 1,000 s.

**The 1,000 were refused again: no more than 500 were to be had.** So the same questions go to 500 machines, with four nodes each, which keeps 2,000 nodes.

The first visit left two more, written before a second set of 500 was started:

7. Does `tidewell` end as one system, with the right digest, and do its hot values stay within their bounds? We expect about 830 s.
8. A restore of the tree takes 2 to 9 s. Where does that go? We expect that it waits for new connections.

## The answers

The build is 4f780a33. The machines took 3.60e11 steps a second in all, and 3.55e11 the second time: the slowest 2.3e8, and the middle eight tenths 6.4e8 to 8.0e8. A third measurement, at the end and just after a cluster's start, gave 3.17e11.
Efficiency is against the first, or for the tree against whole cores, and lost machines still count. Every job that ended had the right answer. Three were cancelled.

**The losses are silent, and no machine was destroyed:** a keeper and all beneath it get SIGSTOP. They end after the 24th, at 240 s. Four clusters ran in turn on the first set, and each machine also ran two small samplers of its CPU. The second set ran only `tidewell`, with no sampler.

| Cluster | Job, in this order | Seconds | Efficiency | Target, on 1,000 |
|---|---|---|---|---|
| First | An empty job's start, with a new program; with a known one | 1.77; 0.42 | | 2 s |
| | 256 KiB to 8,000 readers | 0.085, 0.072, 0.093 | 1.15 × a plain broadcast, by medians | 2 × |
| | The lopsided tree, of 60 s a core | 103.5 | **58%** | 85% |
| | 2,000 × 16,384 | 131.5 | **77%** | 88% |
| | 24,000 × 2,048 | 123.9 | **37%** | 80% |
| | The tree, with 24 losses | **Cancelled at 332,** with 85% done | **Under 18%** | 70% |
| | 2,000 × 16,384, with 13 losses | 135.9 | **75%** | 85% |
| | `tidewell`, as one system | **Cancelled at 115,** with 9% of its tasks done | | 500 s |
| 6777516b | An empty job's start | 3.03; 1.20 | | |
| | The tree | 115.3 | 52% | |
| | The tree, with 24 losses | 366.4 | 16% | |
| Third | An empty job's start, with a new program | 1.83 | | 2 s |
| | The tree | 104.5 | **57%** | 85% |
| | The tree, with 24 losses | 319.8 | **19%** | 70% |
| Fourth, with two nodes a machine | The start of the job that measures them | **2.54** | | 2 s |
| | 24,000 × 2,048 | 96.3 | **47%** | 80% |
| The second set | `tidewell`, as one system; its start, with a new program | **Cancelled at 898,** with 77% of its tasks done; **2.05** | | 500 s; 2 s |

The plain broadcast took 100, 74, 131, 69 and 62 ms, a few seconds after the keepers had started. The hot value's home sent 8 copies and served 24 operations, and a relay at most 8 and 33.
The other starts took 0.4 to 1.9 s. With one job, the coordinator took 7 to 13% of a core, and 6777516b's 9 to 12%. The median keeper took 1 to 2%.

## The tree, with no fault

| Share of the 500 cores | Now, each run | 6777516b | Now, on 64 machines |
|---|---|---|---|
| The tree's own work | 58.0, 57.4% | 52.0% | 68% |
| The rest of the nodes' CPU | 15, 15% | 14% | 15% |
| Other processes and the kernel: mostly the tunnels, by elimination | 16, 17% | 20% | 18% for these three |
| Taken by the hosts | 9, 9% | 12% | |
| Idle | 1.5, 2% | 2% | |

**The balance is good, and the cost of keeping it is not.** Its 3.0 billion tasks cost 2.6 µs each beyond their work, which alone caps it at 79%. The rest goes with the packets: 16 to 18 million tasks were stolen, in 10 million packets,
and a machine sent 2,300 TCP segments a second. Under groups, which send 100 to 300, other processes took 5 to 6% and the hosts 2 to 3%. 6777516b stole half as many tasks, but sent 3,200 segments a second.

## The tree, with losses

**We expected 30 to 40%, and it hardly advances.** The figures above flatter it, since most of its work was done after the last loss.

| | First cluster | Third | 6777516b |
|---|---|---|---|
| Tasks saved by the last loss, of 3,008 million | 293 | 1,126 | 2.7 |
| So its efficiency while losses lasted | **2%** | **9%** | 0.02% |
| Attempts that saved new work, of 24 | 5 | 16 | 1 |
| A silent machine was given up after, s | 2.4 to 2.7 | 1.8, and then 1.0 to 1.15 | 2.4 to 3.4 |
| The next attempt ran after a further | 3.5 to 6.7 | 2.2 to 9.4 | 2.6 to 4.6 |

- **A restore is what grows with the cluster.** It took 0.7 to 1.2 s on 64 machines, and a start from the root takes 0.4 here. In the third cluster it also grew with the attempts, from about 3 s to 7. That leaves 2 or 3 s of each 10 to work and to cut.
  6777516b's were quicker, but it only ever restored a cut from the job's first seconds.
- **The likely cause is that every machine talks to most others.** Stealing scatters the tree's handles, and a restore sends each one's weight to its home. In the first cluster, 2 s into a restore, the median machine's busiest node had 313 descriptors.
  From then until the attempt ran, the machines were 40 to 50% idle, so they were waiting and not loading. Repairs took 0.1 to 0.9 s in the 12 that we read. [The samples](#where-a-restore-goes) say more.
- **The quick give-up gains 1.5 s of each 10,** which is probably the difference between 2% and 9%. In the first cluster it was off, because of the tiny systems' pauses below.
- **No healthy machine was given up,** in 61 losses and about 25 minutes of work. Give-ups are from the last word heard. From the signal, the third cluster's were 2.3 s, and then 0.65 to 1.5.

To reach 70%, a loss must cost under 3 s, restore included. That needs survivors that keep their connections, or an attempt that is smaller than the job.

### Where a restore goes

No restore was traced, since `tidewell` took all of the second set's time. But each machine of the third cluster was sampled every 3 s, at its own phase. Laid over the start of each of the last 12 attempts, that gives about 1,000 samples for each half second. Those restores took 5.7 to 9.4 s, with a median of 6.7.

| Seconds into the attempt | The median machine | Its nodes' CPU so far, s | Its busiest node's descriptors |
|---|---|---|---|
| 0 to 1 | Has no new node yet | 0 | |
| 1 to 1.5 | Has started its nodes, which have few connections | 0.07 | 29 |
| 1.5 to 3.5 | Connects to nearly every other | 0.44 | 377, 477, 500, 491 |
| 3.5 to 6 | Opens no more, and waits | 0.57 | 485 to 487 |

- **Loading is not the cost, and opening connections is only about 2 s of it,** so our guess was half right. By then every pair is connected: about 115,000 connections, which each attempt makes anew.
- **About half is a wait after that.** From 3 s until the attempt ran, the median machine was 68% idle and its nodes took 6% of the core. Yet it sent 4,000 TCP segments a second, more than while the tree runs.
- **The time grows with the peers.** In attempts 2 to 5 a node ended with about 200 to 300 descriptors, and a restore took 2.2 to 4.4 s.

By the code, the attempt runs only when every claim has been answered and the counts of messages have balanced twice, so the slowest of all pairs sets the time. The samples do not say what those segments are, or what the last pair waits for.
The tunnels may be part of it: above 256 machines they delay a packet to a peer that has not been sent to for half a minute, by seconds if many start at once.

## Systems

The kernels need 101 s. The queue was empty at about 101 s, half of the machines had ended by 114, and the last at 130. So **the last round is still the miss:** the machines were idle for 13% of the job.
The earlier 500 took 123.7 s, on machines that were 2% quicker, with two nodes each. Thirteen losses cost 4 s and restarted 11 groups.

## Tiny systems

**We expected larger batches to lift 54% towards 80%, and it fell:** to 47% with the same two nodes a machine, and to 37% with four. Each is one run, and the 54% was on another set.

- The dispatcher's machine was never idle, while the others were for 45 and 56% of the time. Its keeper got 41 and 38% of the core, which it shares with the trunk and a group.
- That is 39 and 47 s of CPU, or 1.6 and 2.0 ms for each system. With the smaller batches it was about 31 s. **So the cost is for each system, and not for each group as [we had assumed](rehearsal-for-a-thousand.md#batches).**
- No result reached the trunk in the first 28 to 32 s, and the last came 8 to 10 s after the work had ended.
- That keeper was silent for up to 2.8 and 4.3 s at a time. Those pauses turned the quick give-up off for later jobs.

On 16 stand-ins, 8,000 systems that do nothing still cost the dispatcher 0.66 ms each. Its profile has no one large part: 14% parses messages, 14% sends orders, 7% takes in bundles and 6% serves them.
By the code, each bundle is a file that is hashed, renamed and fetched by itself, and a machine's orders are sent whole at every change, with every bundle of its finished groups.
Nothing was changed. The things to try are one file and one name for a batch, and no group on the dispatcher's machine.

## `tidewell`

**It needs about 1,170 s, and has never ended on 500 machines.** So **there is no digest, and no count for its hot values,** which a job reports only when it is done. 32 machines of 8 cores take 127 s.

| | First set | Second set |
|---|---|---|
| Cancelled at, s | 115 | 898 |
| Tasks run, of 59.0 million | 5.3 | 45.5 |
| Tasks a second | 46,000 | 50,600 |
| The whole job at that pace, s | 1,280 | 1,170 |
| Done, by its own estimate | 3% | 71%, of about 1,230 s |
| Workers in tasks; waiting for values | 2%; 59% | 2%; 56% |
| Idle beside tasks that were queued elsewhere; with nothing to run | 20%; 19% | 21%; 21% |
| Moved | 48 GB in 14 million packets | 393 GB in 114 million |
| Its longest chain so far, s | 29 | 252 |

**Our 830 s was a mistake, and it cost the second visit its answer.** We had divided by the 38.3 million kernels, but a job counts all of its tasks, which were [59.0 million](../main-job/baseline.md) on one machine with an earlier build. The visit was planned around that figure, with a limit of 1,000 s.
The job's own estimate was 1,230 to 1,280 s from its 138th second on, and we trusted ours until the count passed 38.3 million. It could not end in the time that was left, so we cancelled it.

The pace was steady throughout. The second run had one attempt and 53 checkpoints, and peaked at 199 GB over all machines. No machine was given up, and the longest pause was 1.3 s.
In the first, one machine had 296 of the 500 queued tasks, while 1,961 workers were idle. The whole job's kernels have a longest chain of 24 s, but here four nodes and a tunnel share each core.

## The coordinator

Real machines cannot give it 2,000, so this is `measure_crowd.py 2000` again, on two cores of a very busy host. It took **0.51, 0.48 and 0.49 cores,** against the aim of 0.5, for 473 to 509 commits a second.
The rehearsal's 0.67 was on four cores and under `perf`, so no gain is claimed. In that crowd a silent machine was given up after 2.8 to 3.6 s, and no other was.

## The model

`bench/scale/projection.py` deals systems to machines as the dispatcher does. Its start, its 5% for the runtime and its 4 ms for a system are from [the earlier 500](large-crews.md), and the spread of speeds from those and the first set here.
They were set once, with these runs known, and not fitted afterwards. The last four rows are the first visit's.

| Machines | Job | Seconds between losses | Measured, s | Model, s | Error |
|---|---|---|---|---|---|
| 64 | hlu:16384:256 |  | 136.3 | 139 | +2% |
| 64 | hlu:2048:3072 |  | 57.7 | 52 | -9% |
| 128 | hlu:16384:512 |  | 129.7 | 139 | +7% |
| 128 | hlu:16384:512 |  | 155.0 | 139 | -10% |
| 128 | hlu:16384:512 | 10 | 135.6 | 140 | +4% |
| 128 | hlu:16384:512 | 10 | 141.3 | 140 | -1% |
| 500 | hlu:16384:2000 |  | 123.7 | 133 | +8% |
| 500 | hlu:16384:2000 | 10 | 124.7 | 133 | +7% |
| 487 | hlu:2048:24000 |  | 82.1 | 99 | +21% |
| 500 | hlu:16384:2000 |  | 131.5 | 136 | +3% |
| 500 | hlu:16384:2000 | 10 | 135.9 | 136 | +0% |
| 500 | hlu:2048:24000 |  | 123.9 | 99 | -20% |
| 500 | hlu:2048:24000 |  | 96.3 | 99 | +3% |

It is within 10% wherever the machines set the time. Where the dispatcher does, it is off by up to 21%, which **misses the aim of 20%.** In [the projection](../../docs/cluster/scaling.md#a-projection-to-2000-machines-of-64-cores) the dispatcher needs 32 s of 522.
It has no connected job, since two sizes cannot both fit a model and test it.

No run had several machines of many cores, so two things in the projection are untested. One is that a system takes 1.1 times its bound there. The other is that such a machine takes its whole share of the queue at once,
which makes the job as slow as its slowest machine, unless that one's group lags enough to move. The earlier arithmetic missed this, and gave 78% for 8,000 systems on unequal machines, where the model gives 54%.
