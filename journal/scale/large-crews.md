# Groups on a thousand machines

## The problem

The aim is 4,000 systems of 26 s on 1,000 machines of one core, at 80% of their speed, and 70% with one lost every 10 s. [Groups](groups.md) had run on 70 stand-ins.
With four rounds of systems that cannot be divided, half a system's time is idle at the end, so the limit is about 89%. That leaves about 13 s for everything else.

| By the code, on 1,000 machines | Estimate | Change |
|---|---|---|
| The root's machine made a handshake with every machine, and two more for each group | 9,000, or over 60 s of its core | Foremen |
| To leave its machines, the trunk fetched a part from each | 20 s of that core | It starts again from its root |
| Any loss before that restarted it on all | On 128 stand-ins, ten attempts and 67 s | It tries one machine |
| A system's 146 MB went to three partners | 16% was measured on 64 machines with one partner | Rarer checkpoints, and one partner |
| The root was on the first machine, often with the coordinator and a relay's 32 children | | Those come last |

These were made together, and none was timed alone on real machines.

## Options

| To reach the crew | Verdict |
|---|---|
| Small bundles inside the messages | The first 1,000 handshakes and threads stay, and a large mesh needs a relay anyway. Reasoned. |
| The keepers' own tree | No handshake at all, but every job's groups would pass through the coordinator, and stop with it. Reasoned. |
| **32 foremen, which pass on messages and bundles** | One mechanism serves links, meshes, programs and results. |

The first foremen fetched each bundle on its own thread. A profile on 128 stand-ins then had 26% of the root's keeper in handshakes, since a burst outran the pool of connections.
Fetches from one source now take turns.

| To leave the machines | Verdict |
|---|---|
| Skip the empty parts | It still needs a cut on all, with no loss meanwhile. Reasoned. |
| Begin every job on one machine | A start on 1,000 took only 0.4 to 2 s in earlier versions, and every job without groups would pay. Reasoned. |
| **Run the root again** | On 128 real machines the trunk was on one after 1.5 to 1.8 s. `machines()` had to go on saying 128, or the root would ask for other groups. |

## The questions for 128 real machines

Stand-ins share their cores, only nap, and pay nothing for a packet. So they cannot say:

1. What share of the machines' measured speed four real systems each get, with and without losses, and where the rest goes: the start, the keepers, the gaps or the last round.
2. What the dispatcher and the coordinator cost on one core, beside a job and a tunnel.
3. Whether one H-LU on such machines is still slower than with version 0.2.0.

A second visit rehearses every stage of `bench/scale/many-machines`, and gives the dispatcher as many groups a second as 1,000 machines would.

## The answers

Four systems for each machine took 129.7 and 155.0 s, and with a machine destroyed every 10 s, 135.6 and 141.3. Every digest was right, and no healthy machine was given up.

- **The last round is the largest loss.** In the first run the queue was empty at 100 s, and half of the machines were idle from 114 s to the end at 130. Until then a machine was idle for 0.5% of the time, and its keeper took 1.2%.
- **Losses cost little more than the machines themselves.** Twelve of 128 are 5% of the capacity on average, and the job took 4.5% longer, with no checkpoint at all.
- **Passing over slow machines and moving their systems** came between the visits, and showed no gain: all systems but one had ended by 131 s, against 130. Each is one run, on another set.
- **The dispatcher** costs about 14% of a core, and 4 ms for each group. On 1,000 it hears twice as many routine reports, and plans for at most a ninth of the time, so it should take under half.
- **A paused coordinator** was replaced in 2.6 s, and the trunk began again 2.2 s later.
- **A tenth that was cut off** was given up in 2 to 4 s, and was at work again within 6 s of the healing.
- **One H-LU** took 0.70, 0.83 and 0.74 of version 0.2.0's time, where the last release took 1.44. Which change did that was not found out.

## A move that cost 25 s

A system that moves is paused, and its copy goes to its new machine. The log showed that machine refusing the copy, as it does until it has its own order.
The next try was then a whole interval away, which the new rule had made 56 s. So the move ran out of time, and a system that was nearly done began again.
A final cut that fails is now tried again after 0.7 s. Neither the plan's model nor the stand-ins had that race.

## Stand-ins

`tests/cluster/crews/measure_crew.py` runs systems that only nap.

On four cores, 128 stand-ins lost one to silence every 2 s from the submission on. Two wide starts failed, the third began on one machine after 3.7 s, and all the 126 had a system by 5 s.
A job on 300 stand-ins never ended, with the old code or the new. The host gives each keeper an equal share, so the coordinator had about a hundredth of a core.

On 32 cores, 1,000 need about 32,000 threads at a job's start, which is the host's limit. One run got through with 975, and kept them all at work until 4,000 systems were done.
**The job then hung.** A keeper wrote to its nodes without waiting, and dropped what the socket did not take, which a few hundred results at once can fill. That was found by reading,
and a test shows the loss. Such messages now wait their turn. A second run on 1,000 ran out of threads.

On 700 stand-ins and 32 quiet cores, 2,800 systems of 8 s then took 50.5 s, 52.2 with one machine silent every 4 s, 53.2 with the coordinator paused and 56.1 with a tenth paused. Every answer was right.
The second report counted 2,801 groups as done. A group was counted when it ended, and so twice if its machine was lost before the result was fetched. It is now counted once that is.

## The questions for 1,000 real machines

Jobs have ended on 128 real machines and on 700 stand-ins. Neither has a dispatcher that serves 1,000 from one shared core, and only beyond 256 real machines is a first packet to a peer delayed for seconds.

1. Do 4,000 systems get 80% of the machines' measured speed, and 70% with one destroyed every 10 s? We expect 76 to 80%, and 70 to 77%.
2. Where does the rest go: the start, the dispatcher or the last round?
3. Is a silent machine given up within 3 s, and no healthy one, even when a tenth is cut off and healed?
4. Do a hot value and one large system still end, with the right answer, and how much later than on 128?

**The 1,000 were refused: no more than 500 were to be had.** That is still beyond 256, so the same questions go to 500 machines, as 1,000 nodes, with 2,000 systems.

## The rehearsal killed a keeper

On 32 machines, 128 systems took 147.4 s, which is 75%, with the right digest. After 20 s one keeper died on an assertion inside `pthread_mutex_lock`, and eleven others logged that their partners had refused copies. Both causes were found by reading.

- So few groups checkpoint every 8 s, and on one core, taking a copy can starve the partner's own group for a second. The plan replaced a starved partner at once, which broke off that very copy.
  A partner now stays until it has been starved for 5 s, unless the group is moving.
- A change of partners freed their streams while the copier's thread was waiting on them. It now holds them.

The runs on 128 had hardly made a checkpoint, and stand-ins that share their cores never count as starved. So the smallest cluster found what the larger ones had not. The 32 were not run again.

## The answers on 500

Each is one run, at 9e53c13b with those repairs, in this order. Every digest was right. The machines took 3.67e11 steps a second in all: the slowest 3.3e8, the middle eight tenths 6.6e8 to 8.0e8, and the quickest 9.1e8.

| Job | Seconds | Efficiency | Groups restarted; moved |
|---|---|---|---|
| 256 KiB to 8,000 readers, three times | 0.089, 0.073, 0.055 | | |
| 2,000 × 16,384 | 123.7 | 80.4% | 0; 3 |
| The same, with 50 machines cut off from 30 s to 60 | 126.1 | 78.8% | 50; 3 |
| `medium` | 82.7 | 1.9% | |
| 2,000 × 16,384, with 12 machines destroyed, one every 10 s | 124.7 | 79.7% | 10; 2 |
| 24,000 × 2,048 on the 487 left, with the coordinator paused from 19 s to 31 | 82.1 | 54% | 1; 0 |

- **Where the first job's time went.** The kernels need 99.4 s. The start took about 3, and a machine was idle for 16 at the end: the queue was empty at 93 s, and half had ended by 107. The other 5 are the runtime and the keepers.
- **We expected losses to cost more,** since a system that is lost in the last round starts afresh. The last two losses probably struck idle machines. One that struck a busy machine at 115 s would end the job near 142 s, which is 70%.
- **Only the 64 machines that were struck were given up.** A destroyed one was down 3.0 to 4.1 s after the order to destroy it, which itself took 3.2 to 4.6 s. So the moment of silence is not known. A relay's 14 children were back in 0.3 s.
  The healed tenth was up within 7.3 s. The paused coordinator was replaced in 4.4 s, and the trunk ran 3.4 s later.
- **First packets,** which we had feared most, showed nowhere.
- **Tiny systems are bound by the dispatcher.** Its keeper had 38% of a core that it shared with a group and the trunk, and the machines were idle for 30% of the time. A batch is sized to last 4 s whatever the crew.
  Batches that grow with the crew are the next thing to try. The shelved patch had 78% with such systems on 1,000, and 0.2.0 had 62 to 66% on 500, so here groups are a loss.

### The first groups ran twice

The last report counted 25,693 groups of 24,000. We blamed the paused coordinator, but the surplus was exactly the count at 13 s. On 34 stand-ins, the dispatcher's folder then showed two bundles for each system, which differed in one bit.
The placer of a wide trunk marks the tasks of a job that gives priorities, and that of one machine does not. So a root that ran again asked for other groups, and all that had begun were dropped.
That was 7% of this job's work, and probably under a second of the others. The flag now stays out of a bundle, and the stand-ins show one for each. Real machines have not run that.

### The last round

Nothing was changed for it. These were calculated from the runs on 128.

| Option | Verdict |
|---|---|
| Two machines for each of the last systems | Machines come free over a whole round, so a whole round must be wide. That gains 7 s, and a fifth more CPU for its packets would take 6 back. |
| Set aside systems that are nearly done, so that the last start sooner | About 7 s, for moving a quarter of the machines' systems at once. One failed move costs 25. |

## The other targets, measured again

These ran on a quiet host of 32 cores. [An earlier entry](../recovery/cost-of-a-loss.md) has one H-LU, long and stuck tasks, and what was not built.

| | Each run | Target |
|---|---|---|
| Six systems, with one machine at a tenth of its speed, on six cores | 1.43, 1.42, 1.41 | 1.5 |
| Ten systems, with a machine killed every 5 s | **2.10, 1.99, 2.03** | 1.3 |
| The same, silent | **1.93, 2.51, 2.58** | 1.3 |
| The coordinator's cores, with 2,000 jobs on machines that a script plays | **1.31**, and 1.01 on four cores of a busy host | 1 |
| A silent machine among those is given up after, s | **3.23, 3.09**, and there 3.14 and 2.85. No other was. | 3 |

- **Ten systems.** The earlier 1.22 and 1.41 were flattered by shared cores, where a machine that waits leaves its core to the others. With a core each the job takes 7.1 s, in one round.
  A lost system waits 4 s for a new machine and repeats up to 2.5 s, which is 1.9 already. Reaching 1.3 would take spreading that one system over the survivors, whose processes the same target says must not restart.
- **The coordinator** [had taken 0.84](job-news.md). In a profile, 46% is its look at every running job, which takes about 50 ms and is followed by a rest of 60, and 16% is parsing reports.
  Looking only at the jobs that have news would remove most of the first. Groups cost it nothing like that: 7% of a core for 500.
- **Detection** has the same limits from about 420 machines up, but counts the coordinator's own ticks, and we take it that those run late on so busy a loop.
- `bystander.py 48 4 2 1` gave 76, 132, 149 and 105 jobs on four cores of a busy host. It passes, but the host's load moved the counts more than the faults did.
- With all 32 cores, `stragglers.py` gave 0.96 to 1.02. That means nothing, since the job ended before its fault began.

### A second look at three misses

Nothing was changed. Only the coordinator was run again.

**Ten systems.** These floors are calculated. The job takes 7.1 s, machines are killed at 2.5, 7.5 and 12.5 s, and each is replaced 4 s later.

| With no work repeated, and free moves | Seconds | Ratio |
|---|---|---|
| Ten systems take turns on the nine cores | 7.5 | 1.06 |
| The lost one shares one survivor's core until the new machine comes | 9.1 | 1.28 |
| It waits for that machine, as now | 11.1 | 1.56 |
| Measured above | 14.1 to 14.9 | 1.99 to 2.10 |

So the wait is the largest part, and no tuning reaches 1.3 while one system bears all of it. Of the other 3 to 3.8 s, up to 2.5 are repeated if the first cut, at 2 s, has not committed.
The script prefers busy machines, so its later faults are likely to strike that same system. If they are silent, each adds 1.55 s for detection.

**The coordinator** took 1.56 cores for 2,000 jobs, in one run under `perf` on eight cores of a very busy host. We expected its look at every job to lead, but that had 29% of the samples, and parsing messages had 37%.
Across both, `malloc` had 50%, and waiting for libc's locks and waking their waiters 36%. So the threads that read the relays seem to contend for the allocator, which would also explain why more cores cost more.
That is the thing to try first.

**`long_task.py`** asks that checkpoints go on beside a task of 15 s, and there were 19. It also asks that the job end within 60 s while a machine is killed every 10 s.
Its ring has no groups, so each loss restarts every process, and a running task is saved as not yet begun. That task never gets 15 s in a row.

## The shelved work on stealing

Its heirs handed a begun system to a quicker machine, which moving a group now does. [The rest](../../experiments/fewer-steals/README.md) was brought up to date and simulated.
Each cell has the seconds for two seeds, and thousands of packets for the first.

| Machines × cores | As it is | Idle only with empty queues | And spreading on demand | And dealt loops |
|---|---|---|---|---|
| Tree, 64 × 1 | 2.99, 3.15; 91 | 3.07, 3.02; 86 | 3.16, 3.05; 72 | The same |
| Tree, 8 × 8 | 2.62, 2.63; 34 | 2.66, 2.66; 33 | 2.69, 2.69; 14 | The same |
| Sweep, 32 × 1 | 2.53, 2.55; 37 | 2.51, 2.52; 35 | The same | The same |
| PageRank, 4 × 8 | 0.61, 0.58; 6 | 0.62, 0.61; 6 | The same | 0.61, 0.57; 7 |
| PageRank, 4 × 2, Ethernet | 1.39, 1.35; 7 | 1.44, 1.36; 7 | The same | 1.43, 1.36; 15 |
| Sort, 4 × 8 | 0.50, 0.50; 2 | 0.53, 0.50; 2 | The same | The same |
| Galaxy, 4 × 8 | 0.51, 0.49; 8 | 0.52, 0.44; 9 | 0.42, 0.47; 7 | The same |
| H-LU with no hints, 8 × 4 | 3.81, 3.69; 128 | 3.75, 3.85; 126 | 4.04, 3.98; 122 | The same |

Only the galaxy gains time, and the H-LU loses 7%. So none was taken.
