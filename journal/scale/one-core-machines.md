# The H-LU on machines of one core

Every figure before the last section is simulated, with `troth-hlu-sim --cluster virtual`, one run each. Differences under 3% are chance.

## Problem

The placement was tuned for 32 machines of 8 cores. At 32,768 unknowns it took 7.0 s on 32, 64, 128 or 1,000 machines of one core,
and 1.6 s on 32 of 8. Three quarters of the last chain was spent in queues. The blocks of up to 256 rows make about 100 ms of work
for each pivot, and much of a strip's share can start only when the pivot is nearly there. Two cores then do it while the rest wait.

## Options

32,768 unknowns on 128 machines.

| Placement | Seconds | GB | Packets, millions |
|---|---|---|---|
| Strips of 256 and 4,096 rows | 7.00 | 2.7 | 0.34 |
| Strips of 128 and 512; of 64 and 512 | 5.77; 5.49 | 4.4; 5.3 | 0.65; 0.82 |
| Hashed tiles, seven shapes from 64 × 64 up, with each wide strip on four machines | 6.04 to 6.72 | 8.0 to 10.6 | 1.2 to 2.3 |
| Strips of 128 and 512, and a machine for each strip's pivots | 5.39 | 4.6 | 0.70 |
| Strips of 128 and 1,024, that machine, and two for each factor; only leaves keep their sweeps | 4.48 | 3.5 | 0.75 |
| **The same, with near sums and prefetches as on large machines, and releases that wait 250 ms** | **4.27** | **3.8** | **0.64** |
| Then: small solves moved off the pivots' machine, two ways | 5 and 7% slower | | |
| Then: batches that wait 2 ms; idle machines that wait 0.2 ms | 4.58; 4.28 | | |
| Then: placed tasks wait four times as long before they are stolen | 4.16 | 3.8 | 0.62 |
| Then: no handle goes by the overlay first | 4.08 | 3.4 | 0.53 |

A hill climb of about 50 runs over 15 settings ended at 4.35 s, before the change to releases.

Wide strips must shrink too, which only a larger system shows. At 131,072 unknowns, 2,048 rows took 20.6 s against 18.7 for 1,024,
and the chain stood for seconds behind the sums of 8,192-row blocks. At 524,288, halfway through, 512 rows were 8% slower than 1,024.

The last option gains 7 to 9% at 131,072 unknowns. It was not taken, because the overlay is what bounds a hot value's home.

## Where tiles apply

| Machines × cores | Unknowns | Strips, s | Tiles, s |
|---|---|---|---|
| 16 × 1 | 32,768 | 8.67 | 9.10 |
| 32 × 1 | 131,072 | 30.0 | 30.7 |
| 64 × 1 | 32,768 | 6.92 | 4.79 |
| 128 × 1, with packets that cost 150 µs at each end | 32,768 | 14.3 | 8.85 |
| 128 × 1, `--cluster ethernet` | 32,768 | 2.42 | 1.08 |
| 64 × 4 | 32,768 | 1.96 | 2.56 |

So they start at 48 machines of one core. With two cores they gained 3 to 13% at 32,768 unknowns, which was not confirmed at a larger size.

128, 192 and 256 machines took 4.30, 4.22 and 4.12 s. Beyond 256, real machines also pay 25 ms for each new peer, so a system keeps to 256.
Relays of the overlay and thieves can still be outside them.

## Wrong guesses

- That finer tiles would do best, with cores to spare. A packet and its bytes cost about as much as the kernel that they hand over, so
  each division adds to the busiest machine's load as well as taking from it.
- That priorities would matter more with longer queues. Favouring the column, or a product's oldest inputs, changed the time by 1%.

## What is left

A pivot takes 9 ms at every size from 65,536 to 262,144 unknowns, half of it in queues and most of the rest in 1.2 crossings. The largest queue is on the pivots'
machine, which also sends each pivot to all its readers.

## On real machines

| Machines of one core | Unknowns | Real, s | Simulated with packets of 160 µs, s |
|---|---|---|---|
| 16 | 65,536 | 30.4 | 36.6 |
| 128 | 32,768 | 11.6 | 9.4 |
| 128 | 65,536 | 24.9 | 19.4 |
| 494 | 65,536 | 37.1 | 18.4 |

The tables above assume 50 µs a packet, which was the wrong guess: it was fitted on machines with cores to spare. No run compared strips with tiles on real machines of one core.
On 32 machines of 8 cores the simulator had promised 2% from that period's changes. Alternating at 131,072 unknowns, the old build took 12.45, 11.69 and 11.25 s, and the
new one 12.59, 11.75 and 12.15.
