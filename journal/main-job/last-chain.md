# The last chain at full size

**The problem.** `tidewell` [took 0.81](../promises/shorter-flights.md) of 4e8ca06's time on 32 × 8, and the target is 0.6. Two questions were written before machines were borrowed.

1. A model with the recorded noise of 32 real machines takes 3.3 ms a pivot, and those machines take 4.4. Where does the last chain spend the rest, and does it shrink when the tiers are kept apart?
2. Does patience by slack gain there what it gains in the simulator, and what do three pairs of `tidewell` give?

Each had its own set of 32 × 8. Short runs are the first 14 to 30 s of `tidewell`, and repeats of them differ by about 5%. [All of them, and the code,](../../experiments/last-chain/README.md) are kept.

**Roofline.** The work, 10,000 s, takes 39 s on 256 cores. The kernels' own chain is about 26 s. With two flights a strip, at the 1.4 ms that the job's smallest values take, it is 49 s.
A strip's two machines need 62 s in [the model](running-twice.md) with a free network. The second tier needs about 67 s for its share of the work and its bytes.

## What the traces showed

| First set, % of the chain | Steps that touch a machine with wide strips | The others: flights | Late fetches | Queued | Running | ms a pivot |
|---|---|---|---|---|---|---|
| As it was | 65 | 22 | 3 | 3 | 6 | 4.57; 4.29 untraced |
| Tiers kept apart, three settings | 63 | 21 | 2 | 6 | 9 | 4.08, 4.30, 4.50 |
| Small blocks leave the first tier sooner | 80 | 11 | 1 | 3 | 6 | 4.36 |
| **Middling blocks join the first tier,** nine settings | 16 | 49 | 8 | 10 | 17 | 3.41 to 4.53. The plain one: 3.88; 3.68 and 3.88 untraced |

1. **Wrong guess: that the chain is the pivots'.** Two thirds of it was on the second tier. A block of 512 to 2,048 rows sums by Gram, truncate and apply, which cross twice each time, and one sum follows another.
   Those *side chains* begin 8,000 rows ahead, and on a machine that stalls they are slower than the pivots. They will also have hidden any gain in earlier trials of other strips.
2. **A machine's packets take one queue.** One thread of the network carried them all, and was 55% busy on the first tier, which sent 12,000 packets and 140 MB a second. A pivot's flight took 5.1 ms at the median, and a Gram's 1.4.
   In the simulator only 14% of the bytes are for tasks within 8 pivots of being due. The earlier finding, that bytes for other peers cost a tenth as much, overlooked how many more of those there are.
3. **The ranking had three faults.** About two fifths of the first tier's seats went to machines that held wide strips. One machine ran its threads on time and doubled every flight. And no lateness was measured during half of the job's long first task.

Middling blocks cost about a tenth more bytes, and 4 to 7% of the time in the simulator, whose second tier is quieter. Strips of their own were no better than the narrow ones, nor was taking blocks of up to 8,192 rows.
Replayed on recorded surveys, moving wide strips would cut their time on very late machines only from 6% to 4%. The ranking's three changes were not timed apart.

## Two designs against the queue

The simulator got that queue, as `--cluster tunnelled`. It is fitted to the real pace, and so is a guess about its cause.

| 65,536 unknowns, one run each | Seconds | Thousands of packets |
|---|---|---|
| Neither | 3.68 | 505 |
| *A link that lets urgent chains pass* | *3.12* | *429* |
| **A pacer** holds the queue on our side, at 1, 1.5 and 2.5 times the recent rate; at 1.5, with whole batches | 3.70, 3.55, 3.54; 3.43 | 494; 436 |
| **Patience** by a task's place in the matrix; by its rank among recent posts | 3.63; 3.34 | 286; 329 |
| Patience by its distance from the pivot | 3.29 | 245 |
| And a later, more urgent reader hastens the value | **3.20** | 247 |
| And the pacer | 3.32 | 295 |
| Three times the patience, without hastening | 3.65 | 219 |

Only the program knows where the pivot is, so it says so with `now_due`. Urgent readers also avoid relays. That gains nothing in the simulator; one real run with neither relays nor lending had the fewest late fetches.
With patience, three machines to a strip took 3.25 s against 3.19, and six other divisions 3.25 to 3.66. Priorities along the real edges gained nothing in the model.

**Wrong guess: that settings can take turns within a run.** On the second set each 8,192 rows drew a patience. Those with 0.35, 1 and 2 times the above took 5, 8 and 14% less time than those with none, each ± 3, and 4 times was no better than 2.
So we doubled it. But side chains lose their lead in one stretch and hold the pivots up in a later one. A fit with the two stretches before gives -6%, +2% and +3% for each multiple, each ± 1.5.
So these runs prove no gain from patience by itself. We saw that only in the trace of the second pair, and went back to the simulator's figure for the third.

## Three pairs

The second set, which was noisy, with seed 60221, in this order. Every run had one attempt and the checker's digest, 56eb3d80d63a862a.

| `tidewell` | Seconds | ÷ 4e8ca06 | GB | Millions of packets | CPU, s | Peak, GB |
|---|---|---|---|---|---|---|
| 4e8ca06 | 203.5 | | 244 | 30.9 | 11,667 | 58.9 |
| Twice the patience | 146.6 | 0.72 | 241 | 10.6 | 11,102 | 57.0 |
| 4e8ca06 | 209.4 | | 238 | 30.1 | 11,503 | 58.1 |
| Twice the patience, traced | 163.5 | 0.78 | 235 | 11.0 | 11,461 | 54.6 |
| 4e8ca06 | 225.0 | | 245 | 30.7 | 11,795 | 59.0 |
| **The kept patience** | 161.9 | **0.72** | 240 | 12.1 | 11,519 | 55.8 |

**The target is missed.** The last row is the build with switches, set to the kept rules; it numbers its places otherwise.
In all three, those that stood by changed seats with the second tier at every survey. A unit test showed that afterwards, and the mended form has not been timed. The design before this one did not run whole on this set, so its 0.81 is from another.
Nor did `medium`, StarPU, the tight executor or a loss run here. The earlier `medium` of 19.9 s stays unexplained, though rounds are not its cause: a job with priorities has none.
On `--cluster shared`, which has no such queue, a first form of all this took 3.64 s against 3.30 at 65,536 unknowns, since the first tier does most of a small system's work.

## What is left

| The last chain of the traced run, 163.4 s | Flights | Late fetches and spawns | Queued | Running | In all |
|---|---|---|---|---|---|
| Before the first pivot | 0.2 | 0.2 | 0 | 0.8 | 1.1 |
| Steps that touch a machine with wide strips | 44.9 | 26.5 | 7.4 | 4.8 | 83.5 |
| The other steps | 37.6 | 11.4 | 10.8 | 10.7 | 70.5 |
| After the last pivot: the solve backwards | 3.0 | 0 | 0.5 | 4.9 | 8.3 |

- **Patience** is up to 28 s of those waits, by its own rule. It should be about half of that now.
- **Stalls** of over 50 ms are 21 s of them, and 15 of those are on the second tier. Three or four of its 16 machines were among the noisiest at any time. One was left out as crippled, and taken back, four times.
- **Throughput** binds no phase. Each sixteenth of the rows took 8.1 to 11.5 s, whether the second tier was 55% or 25% busy.
- **Checkpoints** were not separated there. Two short runs without them were 4 and 16% quicker than their partners. Nothing was evicted.

So the side chains are next. A far block that has split goes to and fro between its wide strip and the pivots' machine at every leaf. A solve of 1,024 rows or more fetches its triangle
a level at a time after its rank test. Both could be spared their trips, and a side chain's true deadline could replace row + column in its patience.
[The first two were built,](side-chains.md) and gained nothing.

## The rules in 0.4.0

A machine's packets queue for its link in the order of writing, so those with time to spare delay those with none. These rules hold in a job that calls `now_due`, if round trips are over 300 µs.

| Rule | What happens |
|---|---|
| Tell | The greatest priority that is due travels with every value that is pushed. Each machine times its rise, which turns a task's priority into the time until it is due. |
| Wait | A task, its requests and its inputs each wait for a fortieth of that time, less a quarter of a round trip, and for two round trips at most. They leave sooner with anything else for the same machine. |
| Hasten | A machine asks for a value once. If a much more urgent task then waits for it too, the sender is told. |
| Lapse | Nothing waits once the priority that is due has not risen for 0.1 s. |
