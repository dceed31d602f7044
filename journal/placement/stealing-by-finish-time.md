# Stealing by which machine would finish a task sooner

## The problem

UTS T3L ran slower on 32 real machines than on one, with 1,318 steals in all, and a stealer with no estimates ran it two to four times as fast. Five small programs
showed other ways to leave machines idle. The causes, read in the code and then seen in the simulator:

- A task went if its kind's mean paid for the move, and the backlog was that mean times the queue. A deep tree's mean is a leaf's. The rest went on trial, 256 at a time, and only if under 2 KiB.
- Only eight tasks at one end of each queue were looked at.
- The link's rate was a constant, and a thief's speed was not known.
- Only an idle machine asked.

## The design

A task goes if the thief would finish it sooner, and its work is twice the CPU of the move. Estimates are floors under two things that are seen: how long the task has
waited, and how long the machine has been busy. Both are capped by the pace at which the queues drain. A thief states its hunger, its link's rate and, if it is slow, its
time for the last kind that it stole. The claim is as it was, so `steal.pml` is unchanged.

**It is not less code.** The balancer and its policy went from 470 lines to 690, and timing the link added about 50. The old choice had no urgent work, speeds, links or yardstick.

## Each rule by itself

Simulated seconds, the mean of two seeds. `v` is `--cluster virtual`, on 32 × 8 unless it says otherwise, and `e` is `--cluster ethernet`. "Before" is 17efe058.
Single runs of `fronts` differ by 15%, and the others by about 4%. Each later column sets one `--steal-` option to 0.

| `troth-bench-sim` | Before | Now | `--plain-stealing` | `trust-in-age` | `trust-in-load` | `low-water` | `input-trips` |
|---|---|---|---|---|---|---|---|
| `uts --tree T3 --chunk 20 --stretch 20`, v | 0.378 | 0.298 | 0.367 | 0.300 | **0.446** | 0.286 | 0.288 |
| `uts --tree T3 --chunk 100`, 4 × 2 e | 0.258 | 0.133 | 0.131 | **0.259** | 0.136 | 0.133 | 0.133 |
| `sweep --task-us 1000000 --work 128`, 32 × 2 v | 3.81 | 3.17 | 3.05 | **6.29** | 3.42 | **4.62** | 3.17 |
| `alignment --work 60`, v | 6.02 | 5.21 | 5.90 | 5.22 | **8.10** | 5.22 | 5.21 |
| `alignment --work 20`, 4 × 8 e | 1.20 | 1.14 | 1.10 | 1.14 | 1.19 | 1.14 | 1.14 |
| `fronts --work 40`, v | 2.30 | 2.46 | 3.03 | 2.55 | 2.41 | 2.59 | 2.44 |
| `circuit --work 1`, 4 × 2 e | 0.321 | 0.264 | 0.266 | 0.275 | 0.267 | 0.267 | 0.265 |
| `clustering --work 60`, v | 3.51 | 3.49 | 4.77 | 3.45 | 3.46 | 3.49 | 3.50 |

**Two rules are proved on one shape only.** `low-water` gains on loops of long tasks, where a machine's own five thieves may all be busy while others idle.
`input-trips` gains on the H-LU: 1.92 s against 2.02 without hints, and 1.26 against 1.27 with them.

These rules are each for one hazard. The figures are from `tests/sim/steal_test.cpp`, with [switches](../../experiments/stealing-switches.patch). Each test passes with the rule.

| Without | The test | What happens |
|---|---|---|
| A second look, anywhere in the queue | Pinned tasks | Four machines gain 1.0 |
| The thief's own time | A slow machine | 2.4 times as slow as without that machine |
| The link's rate; the same for the Placer only | Thin links | 3.4; 3.2 times as slow as one machine |
| Booking the port across shares | The same | 2.4. A thief is still idle while its bytes travel, and asks again. |
| The cap by the pace of draining | The same | 1.6 |

## Other runs

One seed each, but three for the H-LU of 16,384 unknowns on 16 × 4 and for the twelve systems.

| | Before | Now |
|---|---|---|
| `uts --tree T3`, v | 2.85 | 0.55 |
| `tree-search --seconds 0.04 --stretch 50`, v. That is 74%, where these machines allow 83%. | 2.71 | 2.70 |
| `endgames --work 60`, v; `catalogue --work 0.5`, 8 × 4 v | 1.50; 0.70 | 1.53; 0.65 |
| H-LU with hints: 16,384 on 16 × 4 v; 32,768 on 32 × 8 v; 16,384 on 4 × 8 e | 1.247; 1.415; 0.827 | **1.261; 1.437;** 0.794 |
| H-LU without hints, 16,384 on 16 × 4 v | 1.86 | **1.92** |
| Twelve systems of 4,096 on 8 × 2 v | 4.35 | **4.46** |
| Only timed, v: `radiation`, `joins`, `cholesky`, `particles`, with `--work 60` | 4.03, 2.51, 3.70, 2.25 | 3.38, 2.15, 3.50, 2.30 |
| Only timed, 8 × 4 v: `rivers --work 10`, `treaps --work 0.5` | 1.87, 0.72 | 1.68, 0.68 |
| All six, on 4 × 8 e | | 1 to 4% less |

**`cholesky` is no longer unseen.** Its first timing was 5.26 s, 42% worse than before, and the booking of the port was changed because of it.

The simulator says little about T3L with a task for each node. Earlier forms of this policy took 6.2 and 6.6 s, and plain stealing 6.4. One simulated machine takes 4.4 s for
T3, which is 27 times smaller, and one real machine takes 5.5 s for T3L. That gap was not traced. `tree-search` does not move with any stealer, the plain one included.

## What failed

- **A task's age alone.** A wavefront's queue is short and young, though its machine has seconds of work waiting. `alignment` took 7.4 s.
- **Starting the busy time afresh at any idle worker.** A recursion has many brief lulls: T3 took 0.81 s and `alignment` 6.3. Never looking for idle workers made a serial loop over 20% slower than on one machine. It now halves in each round trip of lull.
- **A thief's slowness as a ratio.** A function that turns long made every thief seem thousands of times slower than its victim's stale mean. Four machines gained 1.6. The thief now states its time.
- **Booking the port at the pace of one core,** which also counts inputs that the thief has already. That was `cholesky`'s loss.
- **Charging a share for the other thieves' bytes** gained nothing beside booking, and was removed.
- **Letting age raise a placed task's work** lent four times as many of the H-LU's kernels, and gained nothing. It now does so only while no task ends.

The simulator had never counted the bytes that a machine receives. It does now, which also changes when it serves the network in [rounds](rounds.md). "Before" lacks that.

## What is left

Coroutines that start and await at once are never in a queue when a thief looks, so `traffic` has about 100 steals. The Placer uses one rate for all links, which is the median of its machine's and its thieves'.
