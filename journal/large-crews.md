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

[The manual](../docs/scaling.md) has the times. Every digest was right, and no healthy machine was given up.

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
and a test shows the loss. Such messages now wait their turn. A second run on 1,000 ran out of threads, so no job has yet ended on more than 128.

## The questions for 1,000 real machines

Jobs have ended on 128 real machines and on 700 stand-ins. Neither has a dispatcher that serves 1,000 from one shared core, and only beyond 256 real machines is a first packet to a peer delayed for seconds.

1. Do 4,000 systems get 80% of the machines' measured speed, and 70% with one destroyed every 10 s? We expect 76 to 80%, and 70 to 77%.
2. Where does the rest go: the start, the dispatcher or the last round?
3. Is a silent machine given up within 3 s, and no healthy one, even when a tenth is cut off and healed?
4. Do a hot value and one large system still end, with the right answer, and how much later than on 128?

**The 1,000 were refused: no more than 500 were to be had.** That is still beyond 256, so the same questions go to 500 machines, as 1,000 nodes, with 2,000 systems.

## The shelved work on stealing

Its heirs handed a begun system to a quicker machine, which moving a group now does. [The rest](../experiments/fewer-steals/README.md) was brought up to date and simulated.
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
