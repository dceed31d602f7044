# The main job's side chains

**The problem.** Half of `tidewell`'s [last chain](last-chain.md) is side chains on the second tier. These questions were written before machines were borrowed.

1. In that trace the chain is nearly always on a second-tier machine whose workers are all busy, and even tiny values take 10 to 30 ms to reach it. Is that its cores, its bytes or Troth? Does it end when a core is left free, or when far work is kept apart?
2. Do the side chains shrink when large blocks begin their solves and products on a guess, and when split blocks stay on one machine?
3. What does the shipped code take beside 4e8ca06, StarPU and the tight executor?

The simulator cannot answer the first two: at the sizes that it can hold, its chain is the pivots'.

**Decision.** No change of speed was kept. One fault was found and mended. [The code and every short run](../../experiments/side-chains/README.md) are kept.

## A busy machine is slow outside Troth too

Beside the job, each of 32 × 8 pinged three others every 50 ms. These are medians of the quickest answer, in ms.

| Idle cores | Under 50 MB/s, in and out | 150 to 300 | 300 to 450 |
|---|---|---|---|
| 4 to 6 | 2.2 | 1.9 | 2.0 |
| 1 to 2 | 2.6 | 3.5 | 3.8 |
| Under 0.3 | 2.2 | 3.8 | 5.3 |

So it takes both busy cores and bytes. **Wrong guess: that two sleeping workers would cure it.** Machines still ran out of cores, and the last cell was 6.2.
That run, which also had the guesses and fewer relays, took 25.6 s to row 393,216 against 24.0.

## The designs

47 runs of `tidewell`'s first 393,216 rows on one set each had about half of their batch's settings on. They took 22.7 s and up, and scatter by 5%.
A figure is the time with a setting over the time without, and its standard error, from a fit that allows for drift. The simulator ran once each, at 131,072 unknowns.

| Design | Real | Simulated |
|---|---|---|
| **Blocks of up to 4,096 rows begin solves and products on a guess,** and terms are fetched ahead | 1.01 ± 0.015 | 1.00 |
| **Far blocks of 128 rows keep their sweeps,** and so no longer go to and fro | 1.03 ± 0.02 | 1.04; 1.06 with 256 rows |
| Their sweeps go to wide strips; they stay on the first tier down to 65,536 rows | 1.06; 1.03, ± 0.02 | 0.99 |
| Blocks of 1,024 rows sum on one machine | 1.00 ± 0.02 | 0.99 |
| A triangle's nodes stay 250 ms where they were fetched, and not 10 | 1.07 ± 0.02 | 0.99 |
| Far work has wide strips of its own | | 1.05 |
| L and W share their wide strips | 0.97 ± 0.015 | 1.00 |
| No lending | 0.96 ± 0.016 | |
| A home serves 32 nearly due readers; and others too | 0.96 ± 0.015; 1.00 ± 0.02 | 1.00 |
| Reno; patience rises twice as fast | 0.99; 0.98, ± 0.02 | |
| 18 machines in the second tier; half the near band; a cache of 512 MiB; workers at idle priority | 1.00; 1.01; 1.02; 1.02, ± 0.02 | |

**Wrong guess: that the last chain shows what to cure.** The first two rows are the cures that its trace pointed to, and neither gains. Probably many chains are nearly as long, and each trip that is spared costs bytes or tasks on the machines that have the pivots.

The best three of sixteen will look good by luck, so they ran again, in turn.

| Seconds to row 393,216 | Three runs | Median |
|---|---|---|
| As it was | 24.5, 24.2, 28.6 | 24.5 |
| No lending | 26.4, 24.0, 24.6 | 24.6 |
| And shared wide strips, and 32 direct readers | 24.7, 24.1, 25.2 | 24.7 |

That is no clear gain, and the last would loosen the bound on a home's copies. None ran at full length, where the second tier is busier.

## The fault

A home evicts a value only when as many reads have ended as it has served. It took every attach after the eighth to have gone to a relay, though nearly due ones are served up to the sixteenth.
Such a value was never evicted again, so a job beyond its budget hung in the simulator. By reading, it could also be evicted during a pull. `most_home_copies_sent` was too low as well. Those readers now count themselves.

## The shipped code

Commit 1e23f255 on a second set of 32 × 8, with seed 77003, in this order. Every run had one attempt and the checker's digest, 4e04cfb3ee92ab4b.

| `tidewell` | Seconds | ÷ 4e8ca06 | GB | CPU, s | Peak, GB |
|---|---|---|---|---|---|
| Shipped | 120.2 | 0.65 | 243 | 10,491 | 56.0 |
| 4e8ca06 | 184.4 | | 247 | 11,110 | 59.2 |
| Shipped | 134.2 | 0.78 | 238 | 10,581 | 55.3 |
| 4e8ca06 | 171.8 | | 247 | 11,011 | 58.7 |
| Shipped | 117.6 | 0.65 | 240 | 10,535 | 55.7 |
| 4e8ca06 | 179.6 | | 249 | 11,140 | 59.0 |

**The target of 0.6 is missed.** The [last pairs](last-chain.md) gave 0.72 to 0.78. This set was quieter, and their fault in the seats is mended; the two causes were not separated.

| The other runs on that set | |
|---|---|
| 65,536 unknowns, the first job of each version | 4.7 s; 4e8ca06 5.0 |
| `medium`, in turn, once before the pairs and twice after | 15.0, 17.5, 16.1 s; StarPU 24.7, 33.6, 31.7; the tight executor 11.7, 12.4, 12.1 |
| 131,072 unknowns with no hints | 25.7 s and 28 GB moved, against 7.6 s and 12 GB with hints: 3.4 times |
| `tree-search --seconds 8` | 75.6% |
| `wait-remote` on 8 machines, in turn | 7.8, 8.7 µs; 4e8ca06 21.7, 21.7 |

One machine of 32 was destroyed 57 s into `tidewell`, in one run, which took 136.7 s. That is 16 s over the median of three calm runs, which themselves span 17 s. The target of 5 s is **missed**.
The machine was given up 1.7 s after its last word, and every node ran again 0.9 s later. 7.4 million tasks were repeated.
