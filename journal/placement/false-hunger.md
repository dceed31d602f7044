# Busy machines asked for work

## The problem

`tree-search` [fell from 68% to 65%](stealing-and-give-ups-on-real-machines.md) on 32 real machines, with twice the steals, and the simulator showed nothing. The target is 90%.

One run of `--seconds 4` on 32 × 8 real machines reached 70.9%, and one machine of that set 91.9%. The job's 1,495 core-seconds were these:

| Nominal work | What one machine adds to it | More time inside tasks | Serving the network | Idle |
|---|---|---|---|---|
| 1,024 | 90 | 195 | 111 | 74 |

The third column has the hosts' thefts, which were about 8% on that set, the tunnel, and the upkeep of ranks. So 90% needs quiet machines and next to no cost of sharing.

The clue was four machines. They stole 206,000 tasks and were idle for 2% of the time, where nobody should have been asking.

## The cause

A machine was hungry whenever `idle_workers()` was not 0. That counts a worker on its way to another's queue, which in a recursion one of eight often is. Machines with full queues
therefore traded tasks at every round trip. The stealer of 6777516b had the same fault, and stole half as many. In the simulator such a search takes next to no time.
[An earlier line of work](../scale/scale-and-segments/stealing-at-scale.md) had found this, and it never landed.

A thief is now idle only if a worker sleeps, or one searches and every queue is empty.

## Each change by itself

`tree-search --seconds 2` on stand-ins of one quiet host of 32 cores, three runs in turn, with [switches](../../experiments/false-hunger-switches.patch). One machine of 32 reached 88.2, 90.8 and 90.5%.
Each row adds to the one above. Steals and packets are medians on 4 × 8.

| | 4 × 8, % | 8 × 4, % | Steals | Packets | Kept |
|---|---|---|---|---|---|
| Before | 78.6, 77.3, 80.0 | 77.9, 79.5, 80.5 | 240,000 | 87,000 | |
| Idle only with empty queues | 80.8, 80.2, 83.1 | 79.6, 80.2, 81.2 | 12,000 | 40,000 | For thieves |
| Ranked tasks go before slight ones, which run first | 81.6, 81.1, 83.5 | 79.5, 81.4, 81.4 | 9,300 | 37,000 | Yes |
| The heap is sorted before a look | 81.8, 80.7, 83.0 | 79.6, 80.7, 82.4 | 7,200 | 36,000 | No |
| Families are spread only while a machine lacks tasks | 82.9, 83.1, 85.5 | 80.8, 82.4, 83.5 | 5,200 | 5,700 | Yes, or a thief of it |
| *Then:* no ranks at all | 85.6, 85.6, 87.6 | 82.1, 85.0, 85.4 | 7,300 | 6,700 | No; other shapes need them |
| *Or:* no asking while a claim is on its way | 83.6, 83.8, 84.4 | 78.9, 82.5, 83.0 | 4,500 | 5,300 | No |
| *Or:* ask one lifeline first | 82.5, 83.3, 84.9 | 78.0, 82.8, 83.3 | 4,700 | 5,400 | No |
| *Or:* `low_water` of 0 | 82.9, 83.4, 84.3 | 80.0, 82.7, 82.4 | 6,300 | 6,700 | No |

What landed differs from the fifth row in three ways. A sleeper makes its machine hungry even while a task is queued, without which the simulated `catalogue` took 0.84 s for 0.62.
A victim still makes no offer while any worker searches, without which a ring of coroutines was spread worse. And the heap is not sorted.

## Thin links

Three machines on links of 150 Mbit/s took 1.4 to 1.7 times as long as one. The rate was measured well. A log of the shares showed two other faults.

- **A guess paid for bytes.** A machine that had been busy for 130 ms was taken to have 270 ms of work, where its queue held 54. The cap by the pace of draining did not hold, since each round fills the queue again.
  Being busy now hides only a move's trips and its turn at the thief. A task that spawns nothing gains no work from its age. That made the cap needless, and it is gone.
- **The first shares went before any rate was known,** 24 tasks of a round's 32. A share is now at most what the machine has sent so far, or 256 KiB.

Letting the guess hide none of a thief's slowness cost `alignment` 10%. Its tasks are uneven, so a thief whose last few were long seemed slow, and got no more by which to learn better. It now hides a sixteenth.

## Wrong guesses

- **Lopsided subtrees.** Thieves do get crumbs, and in the simulator five offered tasks in six are taken back, since a thief asks five lifelines and claims from one. But asking fewer, shorter lapses and smaller offers each moved the simulated tree by 1% or less.
- **`low_water`,** as the cause of the new steals. Without it 32 real machines stole as many.

## Rules that went or stayed

`input_trips` gained on the H-LU alone, 3 to 5% in the simulator without hints, and is gone. `low_water` stays. Without it a loop of long tasks takes 14% longer, and so does `fronts`, by the means of three seeds.

## What it costs elsewhere

Simulated seconds on `--cluster virtual`, the mean of two seeds, with the sizes of [the earlier entry](stealing-by-finish-time.md). "Before" is 16821202.

| | UTS T3 | `fronts` | `catalogue` | H-LU, no hints | With hints | `radiation` | `joins` | `cholesky` | `particles` | `rivers` | `treaps` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 0.286 | 0.885 | 0.345 | 1.94 | 1.260 | 3.18 | 1.85 | 0.93 | 2.09 | 1.31 | 0.61 |
| Now | 0.277 | 0.908 | 0.332 | **1.99** | 1.254 | 3.05 | **2.02** | 0.91 | 2.14 | 1.31 | 0.59 |

The last six were only timed.

## What is left

Ranks cost this tree 2 to 4 points, and buy it nothing. Stolen tasks are still stolen again, and a thief does not prefer those whose inputs it has.
