# Groups on slow machines

## The problem

A [group](groups.md) left a slow machine only by a race, and a race needs an idle machine. So six systems with one machine at a tenth of its core should have taken 1.7 to 2.0 times as long, where the target is 1.5 and the ideal 1.18.
On 1,000 machines with four systems each, the last round decides: a slow machine that takes the last system holds up all the others.

## Options

| Design | Verdict |
|---|---|
| Judge a machine by its group's tasks a second | Reasoned. A sweep's high frequencies are slow by nature, and each needless move would fall on the job's longest group. |
| Swap once, at half time | Reasoned. In a job of one round, nobody knows when half time is. |
| **A group that has tasks ready and gets little CPU changes places with the leader, whenever that is a quarter ahead** | Chosen. CPU means the same for every kind of group, and the swaps grow as the logarithm of the time. |
| **Give none of the last groups to a machine if a busy one would end it sooner** | Chosen. It costs nothing. |
| **Move the group that would end last to a quicker, idle machine** | Kept with a wide margin, since it gains little |
| Give the last groups two machines each | Calculated. It halves the idle time at the end, which is 6%, and their traffic would cost about 4%. |

## Figures

`stragglers.py systems`, changed to five stand-ins and five systems, each on its own core of a busy host. The ideal is then 1.22.

| | No fault, s | One machine at a tenth, ÷ that |
|---|---|---|
| Races only | 8.9 | 1.64, 1.61 |
| With swaps | 9.0; 8.5 | 1.49, 1.42; 1.57 |
| And no final cut or copy on the starved machine | 8.9 | **1.37, 1.36, 1.38** |

A machine that stops for 200 ms of each second cost 1.04.

The dispatcher's own code ran 1,000 systems of 22 s on 250 **modelled** machines, where a move takes 4 s. Each cell is the share of their speed that was used, over three seeds.

| The quickest ÷ the slowest | Each speed is drawn again | Neither | Only moves | Only passing over | **Both** | Both, with one silent every 10 s |
|---|---|---|---|---|---|---|
| 1 | | 0.99 | 0.99 | 0.99 | 0.99 | 0.78 |
| 1.5 | Never | 0.85 | 0.85 | 0.87 | 0.87 | 0.83 |
| 2 | Never | 0.85 | 0.84 | 0.86 | 0.86 | 0.80 |
| 2 | Every 2 minutes | 0.82 | 0.82 | 0.84 | 0.84 | 0.78 |
| 2 | Every 30 s | 0.82 | 0.80 | 0.81 | 0.81 | 0.77 |
| 3 | Never | 0.76 | 0.78 | 0.86 | 0.88 | 0.84 |
| 3 | Every 30 s | 0.77 | 0.79 | 0.78 | 0.77 | 0.76 |

The moves of the fourth column had to save a tenth, and now must save a fifth. What remains is that machines end, on average, half a group before the last one does.
With losses it is a group that starts afresh in the last round.

## Wrong guesses

- **That any move which saves time helps.** With passing over, eager moves lowered 0.86 to 0.84. Now only the groups that would end last move.
- **That a starved machine could make a final cut.** In a trace it made none in 1.5 s. It now goes back to its checkpoint, unless that loses over three times what a move takes.
- **That only its own group suffers.** Another group's move waited 1.3 s for a copy that lay there.
- **That a machine's past tells its speed.** A seeded test gave group after group to one that had been quick and then hung. Losing a race now wipes out that past.

## What groups cost with no fault

Five stand-ins on five cores of a busy host, one run each. A cell has the seconds, and then the keepers' CPU.

| Systems × unknowns | 4e8ca06 | Groups | Groups that never save |
|---|---|---|---|
| 15 × 4,096 | 17.4; 4.0 | 15.3; 5.8 | 15.5; 2.9 |
| 50 × 1,024 | 5.0; 1.3 | 5.9; 2.5 | 5.6; 1.7 |
| 5 × 1,024 | 0.92; 0.3 | 0.91; 0.5 | 0.91; 0.5 |

A group runs 0.04 to 0.09 s after its order, and its machine is free 0.01 s after its result. So preparing the next group early, or keeping the process, was not built.
Checkpoints take about 4% of the CPU. The rest of the second row is probably its end, where idle machines no longer borrow tasks. **That cost was not cut.**
