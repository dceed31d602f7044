# Bisecting the main job

**The problem.** The tight executor runs `medium` 1.31 times as quickly as Troth on 32 × 8, and [the last chain](where-the-time-goes.md) is mostly flights of three times an idle one's length.

## The questions, each written before its machines were started

Stand-ins have no round trips, stalls or tunnels, so they cannot answer these.

First set:

1. How much of the 1.31 is the start and the end, checkpoints, unfolding, the cipher, the placement, and the runtime's own path?
2. What makes a flight slow in the tight executor: its bytes, TCP, or kernels that keep the network's threads from a core?
3. Does running urgent tasks twice outlast real stalls?
4. Do seats, `now_due` and the lanes each gain by themselves?

Second set:

5. The first set was too noisy for single runs. What do 2 to 4 give when each is repeated in random order?
6. The first 16,384 rows take two or three times as long as later ones. Is that the wait for a ranking?
7. Does the lookahead gain on 8 real machines what it gains in the simulator?

Fourth set, since most of the third's results were lost in their copying:

10. Where between the executor and Troth does the steady pace change? And do the changes hold at full size, with `now_due` and without?

Fifth set:

11. `medium` seemed slower than 6777516b on the fourth. Is it, with the wait for a ranking and without?

Each set was 32 × 8, with seed 2. Every finished job gave its digest in one attempt. [The code and the runs](../../experiments/tight-executor/README.md) are kept, but for the third set's on 32 machines.
Only the third set was quiet. On the others repeats differ by a tenth or more, so nothing under 5% can be seen.

**Decision.** The lookahead and the near band now apply to 8 machines or fewer, and the lanes' rule for long paths is deleted. **The target is missed:** one `tidewell` took 166.6 s, with the wait below, and 6777516b 167.7.
`medium` took 21.8, 21.4, 23.4, 24.3 and 25.2 s, in turn with 6777516b's 27.0, 23.2, 26.4, 21.1 and 22.2. That is 0.97, and no proven gain.

## The bisection

| Fourth set, 131,072 unknowns, in turn | ms a pivot | Median |
|---|---|---|
| The executor, with Troth's tiers, cipher, patience and one lane | 2.92, 5.56, 2.98, 3.11 | 3.05 |
| Troth on a known graph, with no checkpoints or lending, and a worker that polls | 3.16, 3.45, 3.72, 4.49 | 3.59 |
| Troth on a known graph, with no checkpoints | 3.57, 3.64, 3.96, 4.28 | 3.80 |
| Troth, with no checkpoints or lending, and a worker that polls | 3.58, 3.62, 4.15, 5.33 | 3.89 |
| Troth | 3.52, 3.86, 4.30, 4.36 | 4.08 |

| The last chain there, ms a pivot | Flights | Late fetches | Queued | Running | In all |
|---|---|---|---|---|---|
| The executor's first and third runs | 2.03 | 0 | 0.26 | 0.66 | 2.95 |
| Troth's two traced runs, from row 16,384 | 2.10 | 0.46 | 0.53 | 0.63 | 3.73 |

- **Flights are not the difference.** Both have 0.4 to 0.5 a pivot, of 4 to 5 ms. Nor are the cipher and the smaller first tier: with them the executor took 2.29 and 2.37 on the quiet set, against 2.40 to 2.59. Troth took 3.12 to 3.23 there.
- **Of the 0.8 ms, three fifths are late fetches and a third is queues.** But the known graph has no late fetches, and gains only 0.3. Its places are bound some seconds before its clock starts, which counts against it. So the two did not meet, and **the largest cause is not removed.**
- Without checkpoints, three runs on the second set took 4.06 ± 0.16 after their first eighth, against 3.88 ± 0.09.
- The start costs about 1.2 s on a noisy set, and the job's end 0.2 s.
- `medium` took 1.3 to 1.7 times the executor's 13.8, 14.7 and 14.4 s on the fourth set.

## The start

The first 16,384 rows took 8.3 ± 0.9 ms a pivot, since their places are bound before there is a ranking, and then again. Quicker surveys alone left that at 8.6. With the work held back 0.3 s as well it was 4.5 ± 0.4.
So we built it: a task that names the job's first place waits for four quick surveys, and nothing is bound twice.

**Wrong guess: that this would show in the whole job.** The first rows are as quick as the rest, and it moves 0.9 GB less. But `medium` took 23.2 s on average with it and 23.2 without, in five runs each. Perhaps so short a ranking of idle machines is a poorer one, and wide strips keep it. It is shelved.

## Designs against slow flights

| The executor on the second set, 65,536 unknowns | ms a pivot |
|---|---|
| As it is: the median of 8 runs, from 2.85 to 3.31 | 3.11 |
| *Values a thousandth of the size* | *2.18, 2.25* |
| *Kernels that sleep* | *2.60, 2.81* |
| **A pacer** holds what is not urgent while the machine's link is busy: the median of 12 runs at 250 to 450 MB/s, from 2.61 to 3.67 | **2.84** |
| Patience alone | 2.92, 3.15, 3.67 |
| Datagrams, so that nothing waits behind a lost packet; with patience | 2.63, 3.31; 2.52, 3.11, 3.29, 3.35, 3.60 |
| One connection to a peer, and not eight | 2.63, 3.01, 3.09, 3.15, 3.19 |
| **Tasks run twice** if a pivot needs them within 128 rows, for a third more bytes | 3.08, 3.32, 3.39, 3.94, 4.71 |
| Within 512 rows, on the first set, where it took 3.2 to 3.7 without | 7.15 |
| No core of the first tier ever halts | 3.81, 3.83 |
| Strips of 512 rows, for fewer crossings | 3.47, 8.74 |

The pace follows the time that hosts take from the first tier: about 2.9 at 0.12 cores a machine, and 3.2 at 0.25. Running twice and staying awake both raised that. On the first set, idle priority, long time slices and two free cores gained nothing, in one run each.

**The pacer was ported, and gained nothing.** Troth took 3.08, 3.28 and 3.38 with it against 3.12, 3.19 and 3.23, and on the fourth set 3.97 against 4.01, as means of four. The executor knows when a value is really needed, and Troth only its row + column.

## Each mechanism by itself

| Switched off | Time without ÷ with | Verdict |
|---|---|---|
| Seats | 1.42, in four runs | They stay. |
| `now_due` | 1.05, 1.05 and 1.02 on three sets at 131,072 unknowns; 1.04 on `medium`; 1.10 on one `tidewell`; 0.99 on 8 machines | It stays. No figure is sure alone, but all five on 32 machines agree. It halves the packets. |
| Lanes on a long path | 0.99 ± 0.03, in ten runs. `troth-bench stream` ran at 0.97 and 0.80 of its rate, on two pairs. | Their rule goes. |

[The rule was later restored,](../placement/late-fetches-and-queues.md#packets) since it saves packets. It booked each lane by its measured rate and its priorities. Now bulk gets more lanes by the rule of short paths, and keeps off the main one. `stream` ran at 1.21, 1.00 and 0.79 of its old rate, on three pairs.

## Eight machines

| `medium` on four groups of 8 × 8, seconds | | | | | Ratio |
|---|---|---|---|---|---|
| As it was | 39.9 | 39.0 | 44.8 | 24.7 | |
| The lookahead | 28.6 | 35.7 | 33.6 | 23.0 | 0.81 |
| **And the near band** | 36.2 | 28.3 | 37.2 | 22.6 | 0.84 |

At 131,072 unknowns, six runs on another set took 0.93 of 6777516b's time, for 12% more bytes. The peak of memory is about 5% higher at these sizes; a full size was not run.
The near band stays for the simulator's sake: 65,536 unknowns on 8 × 32 take 2.99 s with neither, 2.68 with the lookahead and 2.32 with both. On 4 × 8 both gain 2 to 5% there, and on `ethernet` 0 to 2%.

## The backward solve

It was not shortened. It cannot overlap, since every panel of it needs the last pivot, and each is one frozen kernel that needs the panel before. It crosses about once for each wide strip.
At 131,072 unknowns Troth takes 0.29 to 0.40 s for it on a known graph, and the executor 0.28 to 0.39. Wide strips of 8,192 rows took 0.25 s on the quiet set, against 0.24 to 0.35.
