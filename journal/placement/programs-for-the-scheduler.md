# Programs on which to redesign the scheduler

## The problem

Six programs with no hints, of 2,000 core-seconds each, gained 6.8, 5.6, 5.1 and three times under 3.9 from 32 real machines of 8 cores. We have their shapes and their reports, but not their code.
Our own irregular benchmarks miss their bounds by only 1.7 to 2.7 on 4 × 2, and stay narrow whatever `--work` is. A scheduler that was tuned on them would not meet these faults.

So `apps/bench/large` has two programs of each shape, and [half are only timed](../../bench/README.md#large-programs). A program earns its place if today's scheduler shows the real symptom on it.

## Today, in the simulator

Commit 2e6f765c, with seed 1: `bench/unhinted.py --shapes 32x8 --simulate virtual`, and then `ethernet`. These are not measurements.
Each size takes about a minute or less to simulate on `virtual`, and up to 95 s on `ethernet`. The gain is over one simulated machine of 8 cores.
Simulated machines compute 1.2 times more slowly than declared, on average, so 1.2 times the bound is about the best. *Unused* is the cores' time outside that work.

| Program | Chain, s | `virtual`, s | Gain | ÷ bound | Unused | GB | Million packets × bytes | `ethernet`, s | Gain | ÷ bound |
|---|---|---|---|---|---|---|---|---|---|---|
| `alignment --work 2000` | 11.056 | 72.46 | 4.3 | 6.6 | 87% | 1.80 | 1.16 × 1551 | 24.23 | 10.3 | 2.2 |
| `radiation --work 1000` | 2.046 | 33.01 | 4.8 | 8.5 | 86% | 3.41 | 0.94 × 3634 | 8.30 | 15.1 | 2.1 |
| `endgames --work 400` | 0.373 | 9.49 | 6.6 | 6.1 | 80% | 13.49 | 0.30 × 45439 | 2.18 | 23.1 | 1.4 |
| `joins --work 400` | 0.252 | 13.90 | 4.6 | 8.9 | 86% | 16.45 | 0.24 × 68454 | 2.48 | 20.6 | 1.6 |
| `traffic --work 100` | 0.354 | 8.75 | 2.1 | 20.3 | 94% | 0.14 | 0.73 × 195 | 1.89 | 7.9 | 4.4 |
| `rivers --work 200` | 0.955 | 9.16 | 3.5 | 9.6 | 90% | 0.84 | 2.13 × 393 | 1.22 | 21.4 | 1.3 |
| `fronts --work 250` | 0.345 | 8.70 | 4.7 | 8.7 | 86% | 3.49 | 0.44 × 7882 | 1.73 | 18.9 | 1.7 |
| `cholesky --work 500` | 1.315 | 18.36 | 4.3 | 9.3 | 87% | 10.06 | 0.59 × 17113 | 4.19 | 15.3 | 2.1 |
| `catalogue --work 4` | 0.001 | 1.09 | 2.3 | 69.0 | 98% | 0.43 | 0.52 × 836 | 0.51 | 4.0 | 32.4 |
| `treaps --work 2` | 0.001 | 0.83 | 2.8 | 92.7 | 99% | 0.26 | 0.47 × 552 | 0.43 | 4.3 | 47.8 |
| `clustering --work 1000` | 23.329 | 53.27 | 3.1 | 2.3 | 91% | 3.50 | 0.36 × 9638 | 26.04 | 5.1 | 1.1 |
| `particles --work 1000` | 19.122 | 35.75 | 4.6 | 1.9 | 87% | 6.11 | 1.47 × 4159 | 21.67 | 6.1 | 1.1 |
| `uts --tree T3` | 0.000 | 2.83 | 1.6 | 1759.2 | 99% | 0.01 | 0.02 × 287 | 0.20 | 17.6 | 124.5 |
| `uts --tree T3L --chunk 100` | 0.002 | 3.79 | 1.1 | 87.1 | 99% | 0.00 | 0.01 × 87 | 3.03 | 1.1 | 69.7 |
| `task-bench --work 20` | 0.078 | 3.10 | 1.1 | 39.7 | 97% | 0.01 | 0.03 × 496 | 0.84 | 3.2 | 10.8 |
| `task-bench --work 20 --placed` | 0.078 | 1.66 | 2.0 | 21.3 | 94% | 0.07 | 0.06 × 1180 | 0.11 | 23.1 | 1.5 |

The simulator charges 6 µs for each task, which the bound leaves out. So judge `catalogue`, `treaps` and `uts` by their gain.
`task-bench-metg --width 32` on 4 × 8 `virtual` machines gave 14,500 µs, and 5,400 with `--placed`.

## Does each show the real symptom?

| Shape | On real machines | Tuned | Only timed |
|---|---|---|---|
| Wavefronts | Gain 6.8; idle, with 1 GB moved | `alignment`: yes, at full size. Idle, with 1.8 GB. | `radiation`: yes |
| Search | Gain 5.6; moved 106 times its live data | `endgames`: yes, 96 times its 0.14 GB | `joins`: yes, 118 times |
| Streams | Gain 5.1; 25,000 packets for each second of work, of 350 bytes | `traffic`: yes, but 6,600 packets, of 195 bytes | `rivers`: yes, 10,700, of 393 bytes |
| Factorisation | Gain under 3.9. With 50 s of work, 96% unused and 0.3 GB. | `fronts`: nearly. Its gain is 4.7. With 50 s, 91% unused and 0.5 GB. | `cholesky`: nearly, with a gain of 4.3 |
| Tree | Gain under 3.9 | `catalogue`: yes, but at a 500th of the size | `treaps`: yes, at a 1,000th |
| Driver | Gain under 3.7; a chain of 49 s | `clustering`: yes. Its full chain is 47 s. | `particles`: **the weakest.** It gains 4.6, and takes 1.9 times its chain, which is 38 s in full. |

The two drivers show no gap on `ethernet`, where they are at 1.1 times their chains. So theirs comes from the trips and bytes of each round.
The searches and `rivers` also gain over 20 there. `uts --tree T3L` gains 1.1 on both networks, with almost no traffic, so that is the stealer's fault alone.

## First drafts that showed something else

| Draft | What it showed | Cause | Change |
|---|---|---|---|
| `endgames` in one pass | 4.1 s and 4.4 GB, which is 32 times its live data | Each machine fetched each table once. The real program moved over three times that, even with a cache of 2 GiB, so we guess that it made its tables anew. | Three passes, each with new tables: 9.5 s and 13.5 GB |
| `traffic` with no set-up | 21.1 s, 8 steals and 1 MB, so one machine did all. With twice the work, 52 steals. | A coroutine stays where it starts, and these reach their first await at once. That is inferred from the change, and was not traced. | Each district first works for 2 ms: 8.7 s, 493 steals and 142 MB |
| `fronts` in kernels of 1 ms | 5.6 s with 250 s of work, and 13.1 s with 1,000, a gain of about 12 | A kernel was nearly as long as a trip, so few trips showed | Kernels of 250 µs: 8.7 s with 250 |

**The second row is a fault of its own:** long-lived coroutines that one loop spawns, and that await at once, never leave the first machine. Set `survey_us` to 0 to see it.

## Choices

- **The evaluation finds the chain.** The runtime's own path includes stalls: it said 49 s for a job whose kernels' path is 21. The evaluation stamps each value with the time at which unlimited cores would set it.
- **It is cheap** because a task's time is burnt apart from its arithmetic. At 2,000 s it takes under 1 s, except for the billion tasks of `catalogue` and `treaps`: 30 and 25 s, on a busy host.
- **Width grows with the work,** and so do the tables. So a small run has less parallelism, and its gain cannot be compared with a full one's. Compare it with its bound.
- **`--work` is met to about 5% at 2,000 s.** A few seconds can be off by more than half, as in `particles`, whose few rounds have heavy tails. The printed work is exact.
- **Each check was tried on a planted mistake,** such as one wrong input to a few tasks, and failed.

None has yet run on real machines, and only `alignment` has been run at full size, in the simulator.
