*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Stealing on many uneven machines

## The problem

With one H-LU for each one-core machine, the slowest machine set the pace: in one set of 64, speeds ran from 355 to 799 million steps a second.
The tree search reached 70% on 32 machines of 8 cores, and PageRank was 2.3 times faster on four machines than on one.

Simulated figures below are from `--cluster virtual`, one run each. Differences under 3% are chance.

## A team that has begun

Two simulated machines of one core, one 1.75 times slower, each with a system of 16,384 unknowns. Packets cost 160 µs and bytes 8 ns, at each end.
Perfect sharing would take 38 s.

| What the finished machine takes | Seconds | MB moved |
|---|---|---|
| Nothing | 52.4 | 0 |
| Kernels that are worth twice their bytes, in batches | 49.6 | 327 |
| **Branches: waiting tasks that spawn, with their descendants** | **46.0** | **97** |
| The same, least urgent first | 46.0 | 95 |
| Both kernels and branches | 44.6 | 197 |

Kernels were left out, since bytes cost more on real machines than here. Eight machines with systems of 8,192 unknowns went from 18.5 s to 16.4.

- **It is a handover, not sharing.** One branch is the rest of the factorisation, so the victim soon has little left. At first it then stole the rest back,
  and the fast machine idled. So branches go only to a machine whose tasks have been a quarter quicker.
- **The heir waits for its first 5 s,** while the victim works through the kernels that it had already unfolded. That is most of the distance to 38 s.
- **A request for work can stand for a whole job,** and one made at the start carries no speed. It is now renewed.

On 64 real machines, `hlu:16384:64` reached 62% of their measured speed, and 74% without checkpoints. On 128 it took 48.4 s, which is 60%, where an earlier set without heirs took 63.7.
No run without heirs was made on either set. 3,072 systems of 2,048 unknowns reached 79% on the 128, in the same 33 s as before: that figure rose only because speed is now measured.

Several nodes on one core were suspected of a steady cost, and have none: eight small systems took 7.6 and 8.2 s on one node, 7.1 and 7.4 on two, and 7.3 and 7.5 on eight.
Eight workers do begin more systems at once, which leaves fewer to steal whole.

## The tree search

| Simulated, packets of 100 µs | 64 × 1: efficiency; packets | 8 × 8: efficiency; packets |
|---|---|---|
| Before | 78.0%; 151,000 | |
| **Families are spread only while a machine or its neighbour lacks work** | 81.2%; 96,000 | 89.2%; 40,000 |
| **Then: a machine is idle only if its queues are empty** | | 89.4%; 25,000 |
| Then: thieves take the last in order, or every other one of those | 81.0 and 81.1% | |
| Then: only tasks of a quarter of the oldest's age | 3 points worse, and 1.5 better on 32 | 90.1%; 22,000 |
| Then: asking one, two or three neighbours a trip | No better | |

The first change gained nothing that 64 real machines could show: 77.5% against 77.9. On 32 of 8 cores it gave 77%, with 1.8 million steals. A worker counted as idle on its way to
another worker's queue, so busy machines asked for work and accepted it. That led to the second change.

Of that run's 3,630 core-seconds, 2,560 were nominal work, 250 idle and 200 polling the network. The other 620 were inside tasks, and about 300 of those were off the CPU:
the tunnel, 13 checkpoints and the hypervisor. On a quiet host the runtime's own functions take about 5% at these 12 µs a node, and one machine reaches 95%.

With the second change, 16 real machines of 8 cores reached 86.3%, and 85.8% without checkpoints. They made 87,000 steals, a tenth as many for each machine. The figure is not comparable with 77%,
since the set differs and the gauge now burns on all cores at once. Idleness was 6% of that run and polling 4%, so what is left is mostly the cost of a task and of looking at the network.

## A loop of waiting tasks

Thieves see only ready tasks, so each round of PageRank began on one machine, after the last round's total. Moving a result's home with a stolen task would not
change that. Dealing the loop out as it is spawned does, and the homes come along. The simulator promised only 5%. Four real machines went from 3.72 s to 3.25, against 8.73 on one. Four of another set took 3.42.

A run is two grains on every core, so that a loop which is really one narrow chain loses at most a trip in six. Runs of half that length were no faster.

## Is salvage still needed?

Yes. In five simulated jobs of many systems on 16 machines, one was lost at various times. All 15 survivors [kept their work](../../recovery/salvage.md) in four, and none when the loss came at 2 s, as the first checkpoint began.
Stealing starts only when a machine has finished, so it spoils a salvage only near the end. One large system salvages nothing, as before.

## What is left

- `galaxy` took 4.89 s on four real machines, 4.56 on four others, and 4.48 before these changes, against 7.99 on one. It is held out, so it was not looked into.
- Without hints the H-LU took 8.35 s against 4.85, at 65,536 unknowns on 32 machines of 8 cores. In the simulator 45% of its last chain is tasks fetching values that were set before they were spawned.
  The hinted run unfolds ahead and prefetches. Unfolding ahead without places did not help: 2.6 to 3.0 s against 2.6, at 32,768 unknowns.
  A runtime could learn, for each kind of task, which futures inside its inputs its children read, and fetch those.
