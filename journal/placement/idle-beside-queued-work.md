# Idle beside queued work

## The questions, written before the machines were started

The simulator is up to four times too kind to programs with no hints, and stand-ins have no round trips.

1. How long does a steal take on a real network, and how long does work take to reach every machine?
2. Is one machine's link or poller the limit?
3. How much of `tree-search`'s loss is the machines' own?
4. Later, on 32 machines: do the changes below gain there, each by itself, and on programs that nobody tuned on?

## What a log of the stealers showed

16 real machines of 4 cores, with [a log](../../experiments/steal-log.patch) of every offer and refusal.

**The protocol is not the limit.** A claim is answered in 2.1 ms by the median, and 5.5 ms at the 90th percentile. In `tree-search` every machine was busy within the log's first step of 0.17 s.
A loop of 400,000 tasks cost its spawner's link 106 MB, and kept the others busy.

**A memory forecast priced the moves.** In UTS T3L the first machine held up to 20,000 ready tasks for 5 s, and the stealers refused 10,000 times while most machines idled. Its early shares were all of nine tasks.
A move was charged its function's `output_bytes`, which is the most that one task has allocated, and does not fall while memory is ample. The root's 2,000 children made that 32 kB, so a node of 0.6 µs had to be worth 260 µs.
Any recursion with one wide call had this. The forecast now counts only for a function that spawns nothing.
The simulator had hidden it, probably since it adds 6 µs to each task, so that queues grow old enough to pay. `steal_test.cpp` shows it with tasks of 2 µs: four machines gained 0.97, and now gain over 2.5.

**One link carried every table.** This was found in the simulator. In `endgames` the first machine makes all tables, and sent 2.56 of the job's 3.03 GB: six copies of each.
With links ten times as quick, 4.8 s became 2.7. Forbidding steals of such tasks left one copy, and took 9.9 s. So the queued tasks were worth moving, and their thieves were waiting for that link.

| For those copies | Verdict |
|---|---|
| The victim lends its own, since a ready task's inputs are there | **Kept.** With `--work 200` the first machine sends 444 MB for 1,261, and 2.61 simulated seconds become 1.69. |
| The thief joins the victim as a relay, and waits there | Not built. A victim that has lost its copy may attach to that very thief, and both would wait for ever. |
| Thieves prefer tasks whose inputs they hold | Not built. A machine has five thieves, so most tables would still reach six machines. |
| Deal out the loop that makes the tables | Not built. It loses if their readers stay on the first machine. |

A lender opens a relay's window itself, and a thief only reads one that is full. `relay.pml` does not model that; the simulator's seeds and faults do.

## On 32 real machines of 8 cores

One set, with the builds in turn. Every run is listed, and every answer was right. *Before* is c341a142. *Now* is 078d703cd with [switches](../../experiments/idle-beside-work-switches.patch): without the rule for conversations, and with the fewer polls that lost.

| Seconds | Before | Now | Now, without its change |
|---|---|---|---|
| UTS T3L | 2.04, 2.12, 1.90 | 1.44, 1.43, 1.33 | 2.83, 4.76 |
| `endgames --work 400 --seed 2` | 7.00, 6.08 | 4.75, 5.76, 4.57, 4.61 | 6.32, 5.49 |
| `joins --work 300`, only timed | 9.16, 10.37 | 6.60, 8.77 | |
| `treaps --work 4`, only timed | 1.55, 1.33 | 1.42, 1.23 | |
| `tree-search --seconds 4`, % | 75.1, 74.0, 74.7 | 74.8, 75.1, 74.4 | |

- **UTS gains 6.0** over the median machine's 8.6 s, and 3.8 over the quickest's 5.5.
- **The searches still miss 16.** By their nominal work, `endgames` gains about 11 and `joins` 5. Peak memory grew by a tenth in `endgames` and 4% in `joins`.
- **`tree-search` has not moved.** Each machine by itself reached 86.7% on average, from 78 to 90, so 32 reach 86% of the machines' own speed. Of 1,400 core-seconds, about 110 are idle and 50 to 65 are the runtime's.
- **At `--work 2000` nothing was learnt.** *Before* was stopped after 32 s. *Now* took 32 s in three attempts, since the first machine was silent for 0.75 s and was given up. That was not traced.

## What failed

| Trial | Result |
|---|---|
| Busy workers look at a slow network 16 times a trip, and not every 25 µs | The runtime's 64 core-seconds became 52, and idleness took them back: 74.8, 75.1 and 74.4%, against 75.6 and 75.3. |
| Ask for work at four tasks a worker | 74.1 and 75.5% |
| Give the first thief half | UTS 1.35 and 1.37 s, with a third more steals |
| Keep offers until the victim has no task | 72.4% against 75.1, on 16 machines, once |
| Go on stealing while a large value is pulled | `endgames` 4.31 and 5.27 s |
| No trust in a machine's load | Half the steals, but UTS took 2.12 and 2.01 s. The rule stays. |
| Hold back coroutines that converse in brief steps | Of 18 simulated settings, one went from 2.64 times one machine's time to 0.72. Two with lone workers got worse, from 2.73 to 3.33 and from 1.19 to 1.79. A first form, blind to the trip's length, also lost a gain of 2.5 on near machines. |

## On one quiet host

The spacing of polls among brief tasks was deleted, on [earlier evidence](loops-that-come-again.md). These runs took turns, on stand-ins, and f87800239 has other changes too.
None differs by more than its scatter, though `overlay`'s median is 9% worse, as it was without that rule before.

| | c341a142 | f87800239 |
|---|---|---|
| `task-bench-metg` on 4 × 1, µs | 123, 116, 129 | 124, 125, 105 |
| `circuit --work 5` on 4 × 2, ÷ its bound | 1.94, 2.28, 2.37 | 2.16, 2.09, 2.16 |
| `overlay` | 3.60, 2.95, 3.34 | 3.73, 3.65, 2.67 |
| `ledgers` | 2.18, 2.06, 2.04 | 1.86, 1.99, 2.03 |
| `patches` | 1.37, 1.52, 1.57 | 1.70, 1.54, 1.37 |

The simulated H-LU of 32,768 unknowns with no hints took 2.68 and 2.71 s with lending and the new price, against 2.61 and 2.71.

## A thousand machines

`troth-bench-sim tree-search --cluster tunnelled --workers 1 --seconds 0.01 --stretch 400` gives each core 4 s of work, on machines that allow 91%. One seed each.

| Machines | 64 | 256 | 1,000 |
|---|---|---|---|
| Efficiency, % | 78.3 | 76.8 | 72.6 |
| Packets for each, on average | 1,870 | 2,040 | 2,680 |

## What is left

Eight or nine offers in ten are taken back, so most tasks move by the claim's `steal` message. A maker of tables still sends two copies of each. The dealer still reads `output_bytes`.
