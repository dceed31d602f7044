# A second connection to a busy peer

**Problem.** [The first model](transport-urgency.md) of the real machines' network was one queue that all peers share. A measurement
on six of them showed otherwise: each *connection* is a pipe, of 60 to 75 MB/s for half of the pairs, and two connections to a peer
carry twice as much. The H-LU's critical bursts are 100 to 300 kB of 32 kB values to one peer, so 2 to 5 ms of one pipe. In the
simulator a shorter backlog gained nothing, and twice the rate on the slow pairs gained 11%.

**Options.**

1. Pace one connection at its measured rate, so that priorities bite. Not built: the simulator found nothing to win, and an
   estimate that is too low costs throughput directly.
2. Small chains on one connection and large ones on the other. Not built: it adds no rate.
3. The main connection takes the first 64 KiB of a burst, and the rest overflows. Built first. It protects urgent sends, but gives
   the second connection three quarters of a 300 kB burst, whose last byte is what matters.
4. Share a burst evenly, but hold the main connection to a cautious pace, so that a lasting flow cannot fill it. Chosen.

Nothing orders two chains, so a lane is simply another pair of streams, and resuming needed no change. The tests that reset
connections at random now also run with round trips long enough for both lanes.

**Figures.** `net-bench --round-trip-us 2600 --mb-s 65`, on a busy machine:

| | Urgent round trip beside bulk, median | Bulk |
|---|---|---|
| One connection, one run | 18.4 ms | 64 MB/s |
| Option 3, one run | 3.2 ms | 83 MB/s |
| Option 4, three runs | 2.7 to 2.8 ms | 84 to 92 MB/s |

The link's own round trip is 2.66 ms. A lasting flow does not get twice the rate, by design: once the least round trip was known,
the main lane carried 36% of it. The one-second trial also includes the time before that.

A small H-LU (16,384 unknowns, 8 domains of 3 workers) on such a link took 1.79 s with lanes and 1.81 s without, which is no
difference: it is short of cores. The gain for the main job is therefore the simulator's prediction, and not a measurement.

**Which round trip.** The first version used the domain's smoothed round trip. That grows with load, so it would slow the pace just
when there is a queue, and could take a loaded loopback for a long path. Each peer's least round trip does neither.

**Not done.** One value is never split between lanes. A third lane was not tried, since four connections were no faster than two on the
real machines. CUBIC in place of BBR changed nothing on the emulated link.
