# Running the urgent chain twice

**Problem.** On 32 × 8 over half of the cores are idle, and 58% of the H-LU's last chain is flights, whose mean of 5.4 ms is well over their median.
Tasks are deterministic. So a second machine could run the urgent ones too, and each reader take the first copy. Or a reader's machine could recompute a cheap task, and save a flight.

**Decision.** Neither is in the product. Everything here is simulated, and [the code](../../experiments/twins/README.md) is kept.

## The most that it could gain

A model replays the kernels with the graph known and the simulator's own stalls. It has no unfolding and no attaches, and takes 0.8 of `troth-hlu-sim`'s time.
"Rough" is `shared` with eight times the stalls and 1.2 ms of jitter, which makes the chain's flights 4.8 ms, near the real ones. Figures are ms a pivot at 65,536 unknowns, as means of three seeds.

| | `shared` | Rough | MB a pivot |
|---|---|---|---|
| Today's strips | 2.72 | 3.50 | 3.3 |
| Twice if the true slack is under 4 ms; 8; 16 | 2.73; 2.79; 2.95 | 3.52; 3.35; 3.39 | 4.0; 4.6; 5.3 |
| Under 16 ms, with 20 machines in the first tier | 2.60 | **3.18** | 5.7 |
| Those 20 machines alone | 2.67 | 3.58 | 3.5 |
| Twice by a rule that a program can state, with 16 machines | 2.62 | 3.30; 3.18 with a wider band | 5.0; 5.4 |
| The next strip recomputes the diagonal tile | 2.86 | 3.40 | 3.8 |
| And a strip has three machines of 20; five | 2.52; 2.49 | 3.44 | 4.1; 5.5 |
| Urgent kernels also on the strip's L machine; on the chain's next | 2.71; 2.78 | | 3.4; 3.6 |
| Priorities that follow the real edges, and nothing twice | 2.74 | 3.52 | 3.3 |

At 262,144 unknowns, with one seed, running twice gained 4% on `shared` and 10% on the rough machines, and recomputing 6% on both.

**The wrong guess was that idle cores are free.** They are idle on the machines whose strips are not due. Each flight that got shorter came back as queueing:
with 16 ms of slack the chain's flights fell from 1.49 ms a pivot to 1.02, and its queues rose from 0.62 to 1.58.

| `shared` | ms a pivot |
|---|---|
| A free network, and nothing twice | 1.88, of which 1.55 is queueing in the narrow strips |
| 1,000 cores a machine | 2.59 |
| And twice; recomputing | 2.26; 2.18 |

So the strips have two limits that lie close together, and curing either alone gains little.

## In the runtime

A twin is sent with its task, and only makes copies. It fills its own machine's proxy, and those of readers that have asked it. The task itself sets the home, so checkpoints need no change.
Every run of `troth-hlu-sim` on 32 × 8 gave the checker's digest.

| 65,536 unknowns, seconds for three seeds | `shared` | Rough | GB | In tasks, s |
|---|---|---|---|---|
| Today | 3.27, 3.27, 3.33 | 4.35, 4.32, 4.30 | 4.2 | 157 |
| Twice within 256 rows | 3.52, 3.28, 3.44 | 4.32, 4.40, 4.35 | 5.2 | 163 |
| Within 512 | 3.46, 3.54, 3.54 | 4.43, 4.49, 4.37 | 6.0 | 175 |
| Within 384, and every reader asks, for nothing | 3.38, 3.45, 3.52 | 4.31, 4.41, 4.56 | 6.2 | 169 |
| And twins run on the second tier | 3.25, 3.36, 3.38 | 4.33, 4.32, 4.40 | 6.3 | 169 |
| The next strip's W machine recomputes the tile | 3.56, 3.61, 3.59 | 4.52, 4.57, 4.44 | 4.6 | 162 |

At 262,144 unknowns the best of those took 12.99 s against 12.68, and 16.20 against 15.93 on the rough machines, with 27 GB against 19.

So not even the model's tenth arrives. We did not trace why. The tasks that unfold the graph are on the chain too, and cannot have twins, since two runs would make different promises.
And a value that has been prefetched before its twin arrives is sent to that machine all the same.

**Not tried:** real machines, whose stalls may be more alike at the two ends, or less; a larger first tier in the runtime; and recomputing with three machines to a strip, which is the model's best lead.
