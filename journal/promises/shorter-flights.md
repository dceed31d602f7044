# Shorter flights for the main job

**The problem.** With [every change together](../main-job/main-job-together.md), `tidewell` took 0.79 to 0.86 of 4e8ca06's time on 32 × 8, and the target is 0.6. Its chain's flights take 4 to 5 ms.
Each question below was written before its machines were borrowed. [The code and every run](../../experiments/round-trips/README.md) are kept. Every finished job gave the same digest as the others of its size and seed.

## What slows a bare flight?

Is it the pair, the sender's other bytes, or workers that keep the network's own threads from a core? Twelve machines and bare sockets answer that in a minute.

| Round trips among the quietest 8, ms: median, mean | 64 bytes | 32 kB | 256 kB | 32 kB, behind as much for 8 others |
|---|---|---|---|---|
| All asleep | 1.3, 1.4 | 1.5, 1.6 | 3.3, 3.5 | 1.9, 2.0 |
| One thread polls | 1.3, 1.4 | 1.4, 1.6 | 3.4, 3.4 | 1.8, 2.0 |
| 8 cores busy | 1.3, 2.0 | 1.6, 2.4 | 3.9, 4.6 | 2.2, 3.1 |
| The same at nice 19 | 1.3, 1.9 | 1.6, 2.2 | 3.7, 4.2 | 1.9, 2.5 |

Mostly none of them. The two machines whose hosts took a quarter of their time had medians of 4 ms to everyone. Polling gains nothing, and a fan-out costs the value behind it only 0.5 ms. So relaying by the second tier was not built.

## Where do the job's own flights go, and which settings matter?

That took 24 machines, so that there were quiet ones to choose. We logged 47,000 values in each of two runs.

- **Almost none of a flight is on our side of the sender's socket.** The median value was written 25 to 38 µs after its post, and read 2.5 to 3.2 ms after that. On the chain, its reader was mostly ready within 0.5 ms of the read.
- Each 100 kB that the pair had been given in the last 4 ms added 0.9 ms. The sender's bytes for others added a tenth as much.
- **Wrong guess: that flights of 40 ms were TCP's delayed acks.** Most hit all of one machine's peers at once. A machine of the first tier lost most of its capacity for 50 to 150 ms.

Then 22 runs there and 24 on another set each had about half of the settings on, in a balanced design. A cell is the time with a setting over the time without, and its standard error, from a fit that allows for drift.

| Setting | 131,072 unknowns on 24 × 8 | `medium` on 32 × 8 | Kept |
|---|---|---|---|
| No polling worker, which saves a sixth of the CPU | 1.00 ± 0.02 | 1.01 ± 0.02 | Yes |
| One lane | 0.96 ± 0.02 | 0.97 ± 0.02 | For the first 256 KiB of a burst |
| TCP's acks left alone | 0.96 ± 0.02 | 0.97 ± 0.04 | Yes |
| Reno | 0.96 ± 0.02 | 1.01 ± 0.03 | |
| No checkpoints | 0.94 ± 0.02 | | |
| One thread saves | | 0.96 ± 0.02 | While there are tiers |
| 5 s between checkpoints | | 0.97 ± 0.02 | While there are tiers, idle cores no longer shorten the interval |
| Copies at a quarter of the pace | | 1.00 ± 0.02 | |
| No relays | 0.99 ± 0.02 | 0.99 ± 0.02 | |
| No lending; no waiting for company; one order of seats | 1.00; 1.01; 1.00 | | |
| Workers at nice 19 | 1.03 ± 0.02 | | |
| One crossing a strip | 1.05 ± 0.02 | | |
| Strips of 512 rows on three machines, for 13% fewer bytes | | 1.05 ± 0.02 | |
| Small blocks go with their wide strip from 2,048 rows | | 1.06 ± 0.03 | |
| Places due later move with their seats; those of both tiers do | | 0.99 ± 0.03; 0.91 ± 0.03 | See below |

Few of the gains are over two errors. The kept forms of the lanes and the interval were timed only together with the rest, and not on machines of one core.
Fifteen other divisions of a strip and orders of seats took 0.98 to 1.10 of today's time in the simulator. Fewer crossings always come back as queues.

## Should places move with their seats?

In an earlier trace, the busiest sixth of the first tier cost the chain 1.5 times what the idlest did. Those machines had moved up, and kept their wide strips. So we built seats that take their places along.
That won above, and the last question was whether it and the rest hold at full size. These ran on one set of 32 × 8, in this order, with seed 27183. The first build lacked [rounds](../placement/rounds.md).

| `tidewell` | Seconds | ÷ 4e8ca06 | GB | CPU, s | Peak, GB |
|---|---|---|---|---|---|
| Places move, at about 90 changes of seats | 154.2 | 0.86 | 251 | 10,709 | 59.4 |
| 4e8ca06 | 180.2 | | 247 | 10,821 | 59.7 |
| **Places stay, and seats of the first tier are harder to lose** | **145.8** | **0.81** | 218 | 10,301 | 55.9 |
| Places move but seldom, in tiers of 10 and 20 | 143.4 | 0.80 | 227 | 10,412 | 56.7 |
| 4e8ca06 | 177.9 | | 246 | 10,765 | 58.7 |
| Places stay, and a machine is destroyed at 56 s | 156.2 | | 243 | 10,938 | 53.3 |

None restarted without a fault. After the second row, four runs were stopped early. In millions of tasks a second, tiers of 10 and 20 ran 0.43 over 103 s.
Over 40 s, staying ran 0.45 with no checkpoints and 0.47 with them, and moving ran 0.47 with none, where the first row had run 0.43. So checkpoints are not what limits the full size.

**Moving places was shelved.** It does what it was built for: the first tier's busiest machine was 19 to 35% busy, against 54 to 82%. Yet the time is the same. In the simulator it loses 2 to 4%, and 5 to 17% with a loss,
since a move holds the chain up for 50 to 150 ms. Load also makes a machine later, so eager seats chase idle machines.

**The target is missed,** and the ratio is within the range that it had before. What is gained for certain is CPU, from 1.11 of 4e8ca06's to 0.95. The gains at small sizes had promised about 0.7.

One run each of `medium` on that set took 19.9 s in Troth, 26.6 in StarPU-MPI and 14.4 in the tight executor. That is 0.75 and 1.38, against targets of 0.5 and 1.
Troth's run began as a `tidewell` ended, while the others' ranks were starting. The set before had taken 12.8 to 16.6 s with any settings, and we did not find out why this took longer.

## The loss

It added 10 s to the one run that is like it, where it had added 29 to 42. Detection took 1.7 s, the restart 0.8, and 2.8 million tasks were run again, which is about 6 s. The job then had its old pace at once.
Two faults were found by reading, and mended together, so neither is proven to have been the cause:

- The ranking began afresh, and so gave the chain to machines that held wide strips. Those now begin in the second tier.
- A job that was 40% busy got no tiers, and the middle of this one is about that busy. The limit is now 50%.

The target of 5 s needs a younger cut, and the longer interval works against that.

## What is left

No trace of the final build was taken. On the last set, one machine's lateness was 850 µs and, half a minute later, 160, and only the worst spells last long enough to be followed.
With separate tiers the first is a quarter busy and the second up to 75%. Wide strips that stay on 20 machines, and are never joined there by narrow ones, were not tried.
