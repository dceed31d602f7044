# Where placed work goes after a loss

## Problem

A team was a fraction of the attempt's nodes, and `on_machine(i)` was taken modulo the team's machines. When 32 machines became 31,
nearly every team and place meant another machine, while the saved values stayed where they were. This was found by reading the code.
A simulated job that rereads 64 placed blocks on 16 machines confirmed it: losing one machine moved 14 to 16 machines' worth of
blocks. On 16 machines with one large H-LU system each, it added 5.0 s to a job of 8.1 s, of which rolling back explains 1.2 s.

## Options

| Name | Design |
|---|---|
| Shift | The old behaviour |
| Adopt | A restored task whose team is no wider than a machine takes the restoring machine as its team. Three lines, and no help to wider teams. |
| Heir | Teams and places refer to berths that outlive an attempt. A lost berth's teams go to the machine that loaded its part. |
| **Spread** | Berths, but a lost berth's teams go to different machines, and a wide one to as many as eight |

These are **simulated**, on the `virtual` cluster with no spare, and one run each. A cell has the seconds that the loss added, without
detection, and then the GB that the last attempt moved. Differences under 0.5 s are noise from the last systems to finish.

```sh
build/bin/troth-hlu-sim --cluster virtual --machines 16 --nodes 4 --workers 1 --checkpoints --checkpoint-ms 700 \
    --lose-at-us 2e6 -- --unknowns 16384 --systems 16
```

| Systems × unknowns | Machines × cores | Lost, at s | No fault, s | Shift | Adopt | Heir | Spread |
|---|---|---|---|---|---|---|---|
| 16 × 16,384 | 16 × 4 | 1, 2 | 8.11 | 4.96; 4.6 | 6.92; 1.2 | 6.93; 1.2 | 2.60; 1.4 |
| 16 × 16,384 | 16 × 4 | 3, 2 | 8.11 | 4.45; 4.4 | 7.93; 1.8 | 7.91; 1.8 | 4.13; 2.2 |
| 48 × 8,192 | 16 × 4 | 1, 2 | 6.71 | 2.93; 1.1 | 4.21; 0.7 | 4.22; 0.7 | 2.76; 1.0 |
| 96 × 4,096 | 32 × 8 | 1, 1.3 | 2.03 | 1.20; 1.2 | 2.05; 0.6 | 2.05; 0.6 | 1.13; 0.6 |
| 64 × 4,096 | 32 × 2 | 1, 3.4 | 5.20 | 2.05; 0.7 | 2.30; 0.6 | 2.27; 0.6 | 1.87; 0.7 |
| 64 × 4,096 | 32 × 2 | 3, 3.4 | 5.20 | 2.91; 2.0 | 2.51; 0.6 | 2.99; 0.7 | 2.61; 1.0 |
| 384 × 2,048 | 32 × 2 | 1, 4 | 7.77 | 1.71; 0.5 | 1.79; 0.4 | 2.01; 0.5 | 1.90; 0.5 |
| 384 × 2,048 | 32 × 2 | 3, 4 | 7.77 | 2.32; 1.3 | 2.14; 0.5 | 2.00; 0.4 | 2.84; 0.6 |
| 1 × 65,536 | 8 × 4 | 1, 4 | 8.21 | 2.89; 3.2 | As Shift | 2.89; 2.8 | As Heir |
| 1 × 65,536 | 32 × 8 | 1, 2.6 | 3.21 | 0.81; 1.7 | As Shift | 0.68; 1.4 | As Heir |
| 1 × 131,072 | 32 × 8 | 1, 5 | 6.43 | 1.69; 4.9 | As Shift | 1.50; 4.4 | As Heir |

With many systems each core is a node. The first four rows fix the interval between checkpoints, at 0.7 s or, in the fourth, 0.5 s.
Over four moments of loss, the eighth row averages 2.2 s for Shift and 2.4 s for Spread. Adopt was not run on one system, where it changes nothing.

## Why Spread

The first design was Heir, on the guess that moving bytes was the cost and that stealing would relieve the heir. Both were wrong.
A machine of several cores has started most of its systems, and a started system cannot be stolen whole. So the heir does twice its
share to the end, which is worse than shifting everything. Adopt fails in the same way.

Sending each lost system whole to a different machine mostly mended the cases with several systems a machine, but left 6.9 s in the first row.
Splitting that system over four machines gave 2.7 s, and over eight 2.6 s. When several berths are vacant each gets fewer machines, so that
they share none: that took the second row from 4.3 s to 4.1.

One large system gains little at these sizes. Its values are sent to many machines anyway, and copies are not saved.
What remains in every row is mostly the 0.5 to 2 s that is rolled back, and the lost cores.

## Other choices

**The map lives in the checkpoint.** Each manifest lists its domain's berths, and the restore's first two waves gather and spread them.
Keeping it in the catalog would have needed a record that grows with the cluster, and keeper code that the simulator does not run.

**The keeper says which part is a domain's own.** At first a domain that loaded two parts took the berth nearest its index, on the
guess that this would be its own. Indices fall with each loss, and parts go halfway round, so it often was not. In 7 of 13 runs of
`troth-chaos places`, which loses two of eight or nine machines, a survivor left its places for the lost machine's. With the
keeper's word it did so in none of 24, those seeds included. Results were right either way.

**`machines()` counts the living.** Counting berths would keep even computed places still. But a program that gives one block to each
machine would then load one machine twice for the rest of its run. So the places below the count stay distinct: a vacant one is
served by a berth past the count. The H-LU computes places from the count, and so remembers the one that it began with.

**Vacant places are dealt in turn, not hashed.** With four places a machine, hashing would often give two of them to one survivor.

**Narrow teams may still straddle two machines.** Confining a team narrower than a machine to one machine moved fewer bytes, but
was slower in all six runs, because straddling evens out the load. These have no fault, and machines of 8 nodes:

| Systems × unknowns | Machines | Straddling, s; GB | Confined, s; GB |
|---|---|---|---|
| 20 × 16,384 | 16 | 5.87; 4.0 | 7.18; 1.6 |
| 40 × 8,192 | 16 | 3.04; 1.1 | 3.33; 0.5 |
| 56 × 8,192 | 16 | 4.11; 1.2 | 4.43; 0.5 |
| 100 × 4,096 | 16 | 4.14; 0.5 | 4.29; 0.5 |
| 40 × 4,096 | 32 | 1.14; 1.2 | 1.22; 0.3 |
| 80 × 4,096 | 32 | 1.82; 1.0 | 2.00; 0.7 |

**The restore's waves were left alone.** With 10 of 1,000 simulated machines lost under one system of 16,384 unknowns, they took
0.12 s in all, and their table was 16 kB. That leaves out starting processes and dialling.

## A mistake

The first table told a berth's row from a space's by its zero attempt number. The root's promise has space 0, so every restore saw a
berth too many and quietly drew the map afresh. Results stayed right, and only the tests that count bytes showed it. A test on real
keepers now checks the places too.

## What is missed

- The limit of a quarter vacant was not tuned. Beyond it, and on growth, everything shifts as before.
- A second loss moves the first one's work again.
- A lost team of tiny placed tasks that shared memory is split over a network, which could cost more than doubling one machine's load.

## The rules in 0.4.0

Teams and places refer to **logical machines**. At first each machine has one. After a restore it has the same one, even if it also
loaded a lost machine's values, so only the work of a lost machine moves. That machine's logical machine is *vacant*, through any number of later attempts.

| Case | What happens |
|---|---|
| A team has some vacant logical machines | Their places are dealt in turn to its other machines. |
| A team has only vacant logical machines | It moves to other machines, and the teams of one logical machine go to different ones. A team as wide as a logical machine gets up to eight machines, and a narrower one proportionally fewer. |
| A machine joins | It takes a vacant logical machine that has its number of nodes. |
| There is no such logical machine, or over a quarter are vacant | Logical machines are drawn afresh, and most values move to their new readers. |

`this_node()` is the number that `on_node` takes in the root's team. After a loss, it can differ from the node's number in logs and traces.
