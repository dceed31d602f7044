# Keeping bursts out of an urgent value's way

**Questions for real machines.** A flight there is slowed about 1 ms by each 100 kB ahead of it to the same peer.

1. Is that the connection's limit or the pair's? If it is the connection's, a lane that bulk keeps off is enough. If it is the pair's, bulk must be held back on our side.
   Eight machines of four cores answer that with bare sockets.
2. Does the design that follows from it shorten flights in the transport itself, and the H-LU? Eight machines of eight cores.
3. Do fewer acks shorten it on machines of one core, where packets cost more than the kernels? Thirty-two of those.

## Whose limit it is

[`flights`](../../experiments/flights/README.md) sent a burst of 32 kB values and then one urgent value, in random order of settings, for 55 s on each of four pairs. These are the urgent value's round trips in ms, as each pair's median.

| Burst | Its lanes | BBR, urgent on one of those | BBR, on a lane apart | Reno, on a lane apart | BBR, the whole burst |
|---|---|---|---|---|---|
| None | | 2.3, 3.7, 2.2, 2.3 | | 2.2, 3.3, 2.4, 2.3 | |
| 320 kB | 1 | 4.0, 6.2, 4.6, 3.2 | **2.6, 4.3, 2.6, 2.8** | 3.6, 5.6, 3.4, 3.0 | 4.3, 6.5, 4.7, 3.5 |
| | 4 | 3.1, 5.1, 3.3, 3.3 | 2.8, 4.8, 3.4, 2.8 | 3.3, 5.4, 3.6, 3.0 | 3.5, 5.8, 3.9, 3.5 |
| | 8 | 3.2, 5.5, 3.5, 3.0 | 3.1, 5.2, 3.5, 3.3 | 3.2, 5.6, 3.3, 3.1 | 3.6, 5.9, 3.8, 3.3 |
| 1 MB | 1 | 8.8, 13.1, 9.3, 6.7 | **3.0, 4.4, 3.0, 2.8** | 7.0, 9.5, 3.5, 5.2 | 9.5, 13.6, 9.6, 7.2 |
| | 2 | 6.7, 9.7, 6.3, 5.4 | 4.6, 5.9, 3.5, 3.6 | 7.1, 9.1, 6.2, 4.7 | 8.3, 10.7, 8.1, 6.2 |
| | 8 | 5.5, 7.6, 6.6, 4.8 | 5.1, 7.0, 5.5, 4.5 | 6.6, 9.4, 6.1, 4.5 | 6.4, 9.0, 7.4, 5.7 |

- The limit is mostly the pair's, at about 250 MB/s. One connection gets about 140. More than four gain nothing at the size of the H-LU's bursts.
- **The guess that Reno and eight lanes would win was wrong.** BBR's pacing is what keeps a burst on our side, so Reno loses the lane apart, and so does spreading the burst over every lane. The system's choice stays.
- So the most that lanes can give an urgent value behind 320 kB is about 0.7 ms of 3.3. With 0.45 flights a pivot that is under a tenth of the H-LU, and only if every flight met such a burst.

## The choice of lane

The old rule shared each burst evenly, gave the main lane its first 192 KiB whatever their priority, and took every connection to carry 96 KiB a round trip. The new one takes the kernel's pacing rate,
keeps a chain off lanes with less urgent bytes, and fills a lane to some share of a round trip before it takes the next. A queue for the whole pair, paced by our own timers, was not built: the tight executor
gained no more than its noise from that, and the kernel already paces.

| `troth-hlu --unknowns 49152` on 12 × 8, in random order | Median | Mean | Every run, in seconds |
|---|---|---|---|
| The old rule | 5.77 | 5.80 | 5.65, 6.00, 5.19, 5.24, 5.25, 5.89, 6.31, 6.51, 5.56, 6.40 |
| No filling, on 8 lanes; 11% more writes | 5.77 | 5.82 | 5.71, 5.19, 5.97, 5.69, 5.56, 6.59, 5.84, 6.18, 5.27, 6.23 |
| **A quarter of a round trip, on 4** | 5.38 | 5.55 | 6.47, 5.25, 5.51, 5.37, 5.47, 5.39, 5.35, 5.38, 5.07, 6.27 |
| A whole one, on 4 | 5.71 | 5.85 | 5.39, 5.86, 5.09, 5.49, 5.82, 6.08, 6.81, 5.60, 5.56, 6.79 |
| The old rule, with TCP's acks delayed and ours after 150 ms | 5.72 | 5.93 | 7.27, 5.62, 5.55, 6.14, 5.62, 5.63, 5.59, 5.80, 6.10, 5.94 |

Each mean is uncertain by 0.15 s, so that showed nothing for sure.

## Acks, and machines of one core

The work on acks is from [the shelved patch](../scale/scale-and-segments/transport-packets.md). Here it applies only to long paths, and our own ack waits 250 ms and not 600, so that [a stall](transport-detours.md) is still seen in half a second.

| 32,768 unknowns on 8 × 8 | Median | Mean | Writes | Every run, in seconds, sorted |
|---|---|---|---|---|
| The old rule | 3.63 | 3.69 | 157,054 | 2.94, 3.25, 3.28, 3.38, 3.39, 3.43, 3.45, 3.46, 3.48, 3.54, 3.55, 3.56, 3.56, 3.61, 3.64, 3.71, 3.72, 3.76, 3.81, 3.85, 3.98, 4.00, 4.00, 4.10, 4.12, 4.19, 4.22, 4.29 |
| The new rule, and fewer acks | 3.65 | 3.66 | 154,634 | 2.93, 3.13, 3.24, 3.26, 3.28, 3.28, 3.35, 3.38, 3.41, 3.41, 3.47, 3.49, 3.55, 3.65, 3.65, 3.73, 3.82, 3.82, 3.83, 3.86, 3.89, 3.95, 4.02, 4.02, 4.06, 4.25, 4.31, 4.53 |
| The new rule alone | 3.60 | 3.65 | 152,463 | 2.92, 2.98, 3.17, 3.27, 3.32, 3.35, 3.37, 3.38, 3.40, 3.41, 3.49, 3.53, 3.54, 3.57, 3.62, 3.68, 3.69, 3.77, 3.78, 3.78, 3.79, 3.87, 3.91, 3.95, 4.09, 4.12, 4.34, 5.24 |

| 8,192 unknowns on 32 × 1 | Median | Mean | Writes | Every run, in seconds, sorted |
|---|---|---|---|---|
| The old rule | 2.72 | 2.73 | 51,400 | 2.36, 2.40, 2.47, 2.49, 2.54, 2.55, 2.58, 2.59, 2.59, 2.60, 2.62, 2.63, 2.64, 2.67, 2.70, 2.70, 2.72, 2.73, 2.74, 2.78, 2.78, 2.78, 2.80, 2.81, 2.83, 2.83, 2.84, 2.85, 2.93, 2.97, 3.03, 3.09, 3.28 |
| The new rule, and fewer acks | 2.68 | 2.70 | 44,258 | 2.41, 2.47, 2.50, 2.51, 2.56, 2.58, 2.60, 2.61, 2.61, 2.62, 2.62, 2.62, 2.64, 2.67, 2.67, 2.68, 2.68, 2.70, 2.70, 2.73, 2.74, 2.74, 2.76, 2.78, 2.78, 2.80, 2.82, 2.89, 2.92, 2.94, 2.95, 2.95, 2.96 |
| **Those, with no second lane** | 2.39 | 2.43 | 38,267 | 2.10, 2.16, 2.20, 2.21, 2.22, 2.28, 2.29, 2.30, 2.32, 2.32, 2.33, 2.34, 2.35, 2.36, 2.38, 2.38, 2.39, 2.39, 2.40, 2.41, 2.44, 2.46, 2.46, 2.48, 2.50, 2.51, 2.52, 2.58, 2.64, 2.65, 2.67, 2.77, 3.36 |

Every job gave the same digest as the others of its size, in one attempt.

- **On machines of eight cores the new rule gains nothing that these runs can show:** 1% here, and 4% above, both within the noise. It stays because it has no rate of these machines in it, and because bare sockets favour it behind large bursts. Neither 32 × 8 nor a large system was run.
- Fewer acks saved 14% of the writes on machines of one core, and no time. They stay since the best row has them, and was not run without.
- **A second lane costs a machine of one core 11%.** So a peer now gets no more lanes than there are workers, on any path. The jobs were short, and how much of that is handshakes is not known.
