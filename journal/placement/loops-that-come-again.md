# Irregular programs without hints

## The problem

Three kinds of program were known to be slow without hints: a serial step that copies a large state each round, tasks of a few microseconds, and many large inputs.
The aim was 1.4 times the bound on 4 stand-in machines of 2 workers. Two new programs of each kind took 2.6 to 4.1 times, so four machines were often no better than one.

The bound is the declared work divided by the workers, plus any declared serial work. It allows nothing for copies, so even one machine of 8 workers takes 1.07 to 1.29 times it.

## The outcome

Medians and worst of three alternating runs, with `--work 20`, on 8 cores of a quiet AMD EPYC host. Other such runs had its other cores. **All six miss the target.**

| Kind | Program | Use | 1 × 8, `--work 10` | 4 × 2 before | 4 × 2 now |
|---|---|---|---|---|---|
| Large state | `descent` | Tuned on | 1.28 | 3.42 (3.46) | 2.07 (2.10) |
| | `outbreak` | Only timed | 1.29 | 2.58 (2.59) | 2.28 (2.37) |
| Brief tasks | `circuit` | Tuned on | 1.22 | 3.05 (3.09) | 2.06 (2.19) |
| | `overlay` | Meant only for timing, but profiled, and used to choose the rule for polls | 1.17 | 2.59 (2.81) | 2.71 (2.82) |
| Large inputs | `patches` | Tuned on | 1.07 | 4.11 (4.11) | 1.67 (1.68) |
| | `ledgers` | Only timed | 1.11 | 3.50 (3.54) | 2.14 (2.20) |

`galaxy`, `islands` and `sweep` stayed within 2%. The hinted H-LU `small` took 6.96 s against 6.98, and without hints 7.12 against 6.88. On 32 simulated machines neither changed.

## What each change gains

Times the bound with `--work 10`, medians of three. The last two rows are of a later and noisier sitting. [The switches](../../experiments/loops-that-come-again/README.md) are kept.

| Change | Why | Without it, and with it |
|---|---|---|
| Price a byte by the least round trip | The mean includes the tasks that a peer's workers are in. With tasks of 1 ms, loopback passed for a slow network, bytes cost eight times too much, and next to nothing was stolen. | `descent` 3.55, 2.06. `patches` 1.67, 1.57. |
| Split a loop of spawns that comes again | A stolen task's result goes back to its spawner, so each patch crossed twice a round: 3.8 GB, against 0.75 | `patches` 3.29, 1.57. `circuit` 3.00, 2.05. `descent` 2.26, 2.06. |
| Busy workers finish moving bulk | They wrote about 0.5 MB between two tasks, so sending a model to three machines took two dozen tasks | `descent` 2.27, 2.06. `patches` 1.63, 1.57. |
| More readers follow their inputs: one of each function and parent, and brief tasks that spawn | A second round's reader stayed, and fetched the value | `circuit` 2.12, 2.05, and 13% fewer bytes |
| A machine that is pulling does not steal | It took more tasks that waited for the same value. In the simulator this halves the steals. | `descent` 2.28, 2.18 |
| After a poll, brief tasks get eight times as long as it took | Each poll sends its own answers | `overlay` 3.05, 2.79. `circuit` 2.07, 2.14, with 14% fewer packets. **The first table shows no gain from it.** |

The first form of the last rule applied to all tasks, and took `overlay` from 2.82 to 2.38 with 58% fewer packets. It was narrowed to runs that hold their messages, so as not to delay a
job's urgent values. That seems to have lost most of the gain, and the wide form was never timed on the H-LU. It is the next thing to try.

| What did not help | Without it, and with it |
|---|---|
| Count a stolen task's bytes three times | `patches` 1.57, 1.72 |
| Thieves go by the least round trip too | `descent` 2.06, 2.02. `patches` 1.57, 1.62. `circuit` 2.05, 1.95. |
| Hold messages while a queue is not shrinking | `overlay` 2.82, 2.76, with as many packets |
| The same, and tasks of up to 20 µs count as brief | `tree-search` 82%, 82% |

## What went wrong

- Splitting first made `descent` 43% slower on a simulated slow network. The model's bytes were shared among its readers, but each waits for all of them. A split now also compares that wait with running the loop at home.
  Thieves still make that mistake. They cannot tell whether the value is fresh each round or will serve for good.
- Patches whose price was marginal went out in one round and came back in the next: 340 MB against 75. A task whose input already lives with its taker now goes there whatever the price.
- Many small loops at once are split although they need not be. In the simulator `islands` sends 2.5 times the bytes and is 2% slower.

## Why they still miss

| Programs | Cause |
|---|---|
| `descent`, `outbreak` | The whole state goes to each machine in every round, from one machine's two cores, and nothing can run until it has come. `descent` moves 1.4 GB for 10 s of work, and its workers spend 6 s on the network and 5 idle. Sending only the pages that changed would cure that. |
| `circuit`, `overlay` | A value that crosses costs [about 4 µs](../promises/remote-wait.md), and a task has 5 or 6. The profile is flat, over proxies, windows and releases, and the kernel is under a tenth of it. So packets were the wrong guess. Fewer values must cross, and nothing tells the runtime which modules or subtrees belong together. |
| `patches` | The first rounds run on one machine, before the function has been timed. Runs have equal numbers of tasks and not equal work, and each steal that evens them out moves a patch twice. |
| `ledgers` | By reading, since it was not profiled: a stolen query's scans do not follow their tables, because only values that a machine has placed itself are followed. So each machine fetches most tables. |

A graph that is spawned all at once is not split either, since none of its functions has been timed.

## On 32 real machines of 8 cores

Neither figure moved, and both miss. These are single runs of commit 9e53c13b.

**`tree-search` reached 71%, and the target is 90%.** One of those machines by itself reaches 82%, with no network at all. That loss is inside the tasks: the runtime's part of each 12 µs node, and the moments when a virtual core is away.
So no scheduler can reach the target there. The 32 keep 86% of one machine's rate. Their workers were in tasks for 89% of the time, on the network for 7% and idle for 4%.

**The H-LU of 131,072 unknowns took 26.5 s and 29 GB without hints, and 8.1 s and 12 GB with them: 3.3 times, where the target is 1.4.** 4e8ca06 took 21.6 s beside it, and twice its hinted time on an earlier set.
One pair cannot tell a regression from those machines' noise. The simulator shows none: 3.39 s against 3.53 for 4e8ca06.

| Simulated, `small` on 32 × 8 `virtual` | Hints, s | None, s | Ratio |
|---|---|---|---|
| As it is | 1.44 | 3.39 | 2.4 |
| Packets and bytes take no CPU | 1.37 | 3.17 | 2.3 |
| Trips of 30 µs each way, in place of 1.5 ms | 0.97 | 1.61 | 1.7 |

So the cause is trips on the chain of pivots, and not load: in a traced real run, workers were in tasks for 4% of the time. Families go to machines drawn from their names, so the chain crosses at most steps, where the hints keep a strip on one machine.
Learning which futures a function's children read was not built, since fetching *all* of them ahead [gained 8%](steal-shares.md#on-real-machines-and-two-more-trials). The cure would be to learn which families are on the chain, and keep those together.

## The plain things, measured again

Three runs each on 8 quiet cores; the last two rows are on 4 shared cores.

| | Runs | Target |
|---|---|---|
| `parallel_for` ÷ plain threads, 10^7; 10^8 | 1.4, 0.9, 1.4; 1.2, 1.2, 0.9 | 2 |
| `parallel_reduce`, likewise | 1.4, 1.1, 2.3; 1.0, 1.8, 1.0 | 2 |
| The same with 10^4 terms, µs; 10^5, ÷ one thread | 39, 35, 51; 0.6, 0.7, 1.0 | 50; 2 |
| A histogram of 10^6 | 4.8, 5.5, 3.9 | 2, [missed](../tasks/loops.md#what-is-still-slow) |
| 2,000 awaits of a map ÷ parameters, 10^4; 10^5 entries | 1.5, 0.8, 0.6; 0.6, 1.7, 1.0 | 1.5 |
| A vector of 8 MB that passes on by value ÷ one copy | 3.5, 3.1, 2.5 | It is [decoded once and encoded once](../promises/values.md#reading-in-place). By `const&` it is read in place. |
| `spawn-loop` on 4 × 2, µs a task | 0.29, 0.28, 0.33 | 0.5 |
| A million tasks placed on 4 × 2, with their gather | 0.51, 0.67, 0.62 | 0.5, missed. One core both spawns and gathers; it was not profiled again. |
| A knapsack of 14,669 states, tasks for each, on 1 × 4 and 4 × 1 | 1.9 in all six | 3 |
| `first_of` 64 trials ÷ three in turn, on 4 × 1 | 1.3, 1.3, 1.0 | 3 |

A program of 600 loops and 1,440 coroutines that share awaited maps gave the same bits on 1 and 4 workers, and in three runs on 4 × 2 that each lost three nodes.
It had sums that underflow, terms that change the rounding or suddenly turn slow, fused arithmetic, ranges that end at 2^63 - 1, errors and `mutable` members.
