# Placing by chains

## The problem

[Six shapes of program](programs-for-the-scheduler.md) gained 2 to 7 from 32 machines. The old rules placed a loop only from its second round, and a family only once its work was known. All else was left to thieves, who see only ready tasks.

| Shape | Why machines were idle |
|---|---|
| Wavefront, stencil, factorisation | Every task waited on the first machine. A stolen one's result went back there, so each link of the chain cost a steal. |
| Streams | Coroutines start at once, and cannot move afterwards |
| Search over tables | Families went to machines drawn from their names, so every machine fetched every table, all through the first machine's link |
| Tree of futures | Each batch took a subtree to a new machine, which fetched it node by node |

A result's home is fixed at the spawn, since histories record its address. So we did not hold a graph back and partition it: every value would go through the spawner.
Nor did we build a list scheduler. It needs tables of load by time, since the order of spawns is not that of running.

## The design

A task continues one input that no sibling has continued. That cuts a stencil into columns, a wavefront into rows and a factorisation into tiles, with no notion of any of them. Chains cannot crowd onto a machine, because they never fork.
One test guards narrow graphs: a chain leaves only if the work spawned since its latest input would last a round trip. What a domain remembers is one word in each cell, which is not saved.

## The outcome

Simulated, on 32 × 8 `virtual`, one run each. *Before* is the journal above or commit ddf6ddce. *After* includes that day's fetching ahead and stealing.

| Program | Before, s | After, s | Gain over one machine |
|---|---|---|---|
| `alignment --work 200` | 11.8 | 4.3 | At 1.25 times its chain |
| `fronts --work 250` | 8.7 | 2.5 | 16 |
| `endgames --work 400` | 9.5 | 4.1 | 15 |
| `traffic --work 30` | 4.8 | 1.9 | |
| `catalogue --work 1 --stretch 10` | 0.71 | 0.36 | |
| `clustering --work 100` | 5.6 | 4.5 | At 1.9 times its chain |
| Only timed: `radiation --work 1000` | 33.0 | 9.1 | 17 |
| `cholesky --work 500` | 18.4 | 3.9 | 20 |
| `joins --work 400` | 13.9 | 9.1 | 7 |
| `rivers --work 200` | 9.2 | 5.7 | 6 |
| `treaps --work 2` | 0.83 | 0.59 | 4 |
| `particles --work 1000` | 35.8 | 34.4 | At 1.8 times its chain |
| The H-LU of 131,072 unknowns, which takes 5.5 s with hints | 13.3 | 11.0 | |
| The hinted one of 32,768 | 1.44 | 1.40 | |

Those runs came before slight tasks stopped gathering, except the unhinted H-LU's. Fetching ahead alone takes that to 10.5 s, so **these rules gain it nothing.**
On 4 × 1 stand-ins of a busy host, one run each, a stencil's METG fell from 16,500 µs to 231. Choosing a place took 0.08 µs a task, by `perf` on the simulator.

**Real machines gained far less.** On one noisy set of 32 × 8, in one run each, of the first form, which only followed, dealt, drew and gathered:

| | ddf6ddce, s | After, s |
|---|---|---|
| `alignment --work 200`; `cholesky --work 200` | 6.4; 5.8 | 5.5; 4.7 |
| `task-bench --work 100 --task-us 1000` | 3.2 | 3.1 |
| `fronts --work 250`; `traffic --work 100`; `endgames --work 400` | Over 12 | 6.1; 10.1; 8.5 |

That was not traced. The simulator charges a loop nothing for its spawns, and a dealt chain meets every stall of its machine.

## What each rule gains

Seconds, without it and with it. These were run at different stages, so compare only within a pair. [The switches and variants](../../experiments/placing-by-chains.patch) are kept.

| Rule | Gains |
|---|---|
| Follow and deal chains | `alignment --work 200` 11.8, 4.3. `fronts --work 60` 3.3, 1.1. `task-bench --work 20` 3.2, 1.68, which is the placed time. `traffic --work 30` 4.8, 2.2. |
| A narrow loop moves as a whole | That `alignment` with a task to spawn each row: 11.9, 4.3 from a loop, and 11.5, 4.2 by tail calls |
| A kept family's chain stays too | The same, unfolded by halves: 36.9, 8.8. Each scattered half had put two trips into a serial unfolding. The H-LU did not change. |
| Families that share a first input share a draw | H-LU of 32,768 unknowns 3.32, 3.05. `endgames --work 100` 2.16, 2.12. |
| A family follows its chain | That H-LU 2.85, 2.73 |
| A walk follows its structure | `catalogue --work 1 --stretch 10` 0.52, 0.33. **No second shape shows it.** |
| Readers gather | `endgames --work 400` 9.5, 7.5 |
| And are not scattered by name | 7.4, 5.5; and 4.4 if a copy is fetched only after three readers in a row. 9.6 GB fell to 3.7. |
| Families must have six trips of work, and not three | That H-LU 2.73, 2.61 |

## What did not help, and wrong guesses

| Trial | Result |
|---|---|
| Small families join the sibling that reads them | H-LU 2.63, 2.62 with the larger grain. Dropped. |
| Fetch a copy by lot, once the work sent away is 4 or 16 times its transfer | `endgames` 8.0 and 7.3 s. The copies spread, since thieves take tasks of any table that their victim has. |
| Ignore copies, and always gather | 4.4, 3.9, with twice the steals. One shape only. |
| The tables' own machine gathers too | 4.24, 4.17 |
| Chained families need 16 grains | Cures the halves too, but costs the H-LU 6% |
| No steal before a task has waited ten trips | H-LU of 65,536 unknowns 5.19, 4.66. `endgames` 4.2, 3.5. |
| The same for links of a chain only | H-LU of 131,072 unknowns 11.0, 9.8. `fronts` 1.16, 1.09. But `catalogue` 0.36, 0.44, and a wavefront on 8 × 2 lost over a quarter. [A form for bursts only](the-unhinted-chain.md) came in later. |

- **Gathering first cost the H-LU of 131,072 unknowns a fifth:** 13.2 s against 10.8. The two smaller sizes have no value of 128 KiB, and showed nothing. Asking that one input be most of the bytes gave 12.9 s, and leaving out slight tasks 11.0.
- A coroutine's mean run says little of its steps: one run may cover many, and brief runs are seldom timed. So its first thousand runs count their awaits.
- A loop spawns its whole graph before a task ends, and a lone worker can run none meanwhile. So it waits for a time, which may come from a thief.

## What still misses

- A function that is untimed after that wait is taken for long. So brief tasks that all wait for something later can be dealt at a loss.
- `clustering` and `particles` hardly moved. Their rounds were divided already. By reading, what is left is the trips of each round's model and sums.
- Thieves take conversing coroutines before they start, however brief their steps. A ring of 256 with steps of 3 µs took four times as long on 8 machines as on one.
- The first machine keeps a round trip's worth of conversing coroutines, since their number is unknown until the loop ends.
- `src/runtime/place` grew: these rules take about 815 lines, where the old took 520.
