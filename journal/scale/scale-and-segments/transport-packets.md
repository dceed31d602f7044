*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# Fewer packets and fewer writes

**Problem.** On 64 real machines of one core, a packet cost about 190 µs over both ends, and all of them together twice as much as the H-LU's kernels. Over loopback,
`wait-remote` had 6 waits in a write, and `hop` had become half as slow again as in 0.2.0.

**Method.** Packets were counted in a private network namespace, whose tunnel returns each one after 1 to 1.25 ms. Domains ran with no keepers. Each of
the "machines of one core" had two nodes and was pinned to a core, which it shared with others. The host was busy, so counts are sound and times are rough. Each figure is one run unless a range is given.

## Machines of one core

The H-LU at 8,192 unknowns on 48 of them, in thousands:

| | Packets | TCP's acks | Our lone acks | Connections |
|---|---|---|---|---|
| Before | 260 | 102 | 29 | 1.95 |
| TCP's acks delayed, lone acks after 600 ms, no second lane | 178 | 62 | 3 | 1.32 |

A one-way message used to be four packets: itself, TCP's ack, our ack after 40 ms, and TCP's ack of that. Linux acks at once unless a connection has lately
answered what it read, and `TCP_QUICKACK` must be cleared again after each ack that goes alone. Our own ack stays prompt when a chain has a receipt, since the job's end waits for those.
The three changes were not counted apart. At 16,384 unknowns on 64 machines, letting releases wait 1 s and not 128 ms took a further 8%; they now wait up to 600 ms.

What is left: a third of the packets are TCP's acks, whose 40 ms cannot be lengthened. Half of the writes come over 35 ms after the last to that peer, and under a fifth within 1 ms, so
no patience can merge many. The count is set by how many peers the placement gives a machine. Datagrams with acks of our own would save up to that third.

Among more than 256 real machines, a path that is silent for 30 s is as slow to find again as at first. Large clusters therefore use TCP's keepalive at 20 s. Its gain has not been measured.

## The spinning progress thread

One build had spun in `ppoll` with no timeout. That build's own cause is still unknown, but reading found four ways:

- A worker loses the core while it holds a lane. Epoll is level-triggered, and the lane's deadline stays past.
- It loses the core while it empties a port, or recounts the deadlines. Either makes the next deadline "now".
- A domain that has failed reads no socket, and still waits on them.
- A part of the housekeeper names a deadline and then does not act, as the balancer can during a restore.

Mending each would leave the next one. `SpinBrake` looks only at the symptom, which is waits that end at once while no byte moves. `wakeups_test` counts a waiting job's wakeups and CPU.

## Bursts on a long path

In `wait-remote` on 8 × 2, nine writes in ten came within 0.2 ms of the last on their connection. Each thread answers its part of a batch by itself, so batches only ever split.

| A million waits, round trip 2.5 ms | Packets, thousands | Seconds | CPU µs a wait |
|---|---|---|---|
| Before | 779 | 6.8 | 15.6 |
| **Runs of brief tasks share a write; also cheaper promises** | 461 to 508 | 5.8 | 11.1 to 11.5 |
| Two writes free, then an eighth of a trip apart | 203 | 5.1 | 10.7 |
| Two free, then a quarter | 116 to 123 | 4.2 to 4.7 | 10.7 to 12.5 |
| Four free, then a quarter | 140 | 5.1 | 11.4 |

With two free, the simulated H-LU was 0 to 3% slower in four pairs of runs (`noisy`, 32 × 8 and 64 × 1), so four were tried on 8 real machines of 8 cores. That took 12.6 s, 0.78 million packets and 16.6 µs a wait.
On another set, without spacing, two runs had taken 9.0 and 7.3 s, 1.9 and 1.4 million packets, and 15.7 and 14.5 µs. So spacing was taken out again, and is in `experiments/write-spacing`.

The guess that packets were the cost was wrong. The CPU is in wakeups: in the emulation there are
a quarter of a million, whatever the spacing, and with the spinning that follows them they are over a third of the profile. To try next: the last idle worker sleeps on the sockets itself, which makes one wakeup of three.

## Over loopback

| Row | Roofline | Where the time goes |
|---|---|---|
| `hop` | 5 µs from `send` to the socket being ready, 1 in `recv`, and 2 to 3 in TLS with cold caches | A median of 14.5 µs against 0.2.0's 13.5, in five alternating runs, and later 16.2 against 13.6 in four. Two things were changed together: `recv` sends TCP's ack less often, and the progress thread no longer watches beside a worker that has just looked. Sends that woke it had taken up to 250 µs. |
| `metg` | One hop, and the write before it | A step's median overhead is 15 to 20 µs in both versions. The rest is the host's stalls: the same build gave 24 and 78 µs minutes apart. |
| `wait-remote` | 0.7 to 1 µs for the wire | Of 4.8 µs, the transport's code has about 14%, the sockets 12%, TLS and copies 6%, and idle spinning 12%. |
| `tiled-lu` | 79% | See below. |
| The H-LU, 8 × 4 | | Transport 1.9%, `send` 1.9%, the cipher 1.7%, `recv` 0.8%, the rest of TLS 0.7%, and polling 2.7% |

**`tiled-lu` cannot reach 85% as it is placed.** The busiest domain has 5,044 of the tasks, which allows 94%. A task takes 53 µs with its buffer, and 2 more to schedule, which leaves 86%. Domain 0 also spawns
all 38,024 and sends them, in 45 ms of one worker, which leaves 79%. Neither priorities nor the tiles' bytes show in the traces. It now gets 72%. Only moving placed tasks, or a shorter form for a run of spawns, can add much.

The spawner's ring used to spill into a list, which another core walked at a cache miss for each chain, and then queued one by one. That took most of domain 0's other worker. The spawner now empties its own ring.
Its loop takes twice as long, and the whole went from 70% (58 to 74) to 72% (68 to 76), in six alternating runs.

**The H-LU's writes** fell from 466,000 segments to 325,000, with patience that follows the cost of a write and answers that wait as values do. Changes to the H-LU itself came in the same period. Making urgent chains wait too saved a further 10%
of them, and 2.5 times the patience 7%, with no gain in time, so neither was kept. OpenSSL 3.0 has no code for this processor's wide AES; the prototype's figures suggest that a newer one would save 1.2%.

Long runs of brief tasks at first held back large values too, and `stream` on 2 × 16 fell from 11.4 to 14.5 GB/s down to 7.1 to 8.6. A worker that is moving large payloads now keeps the short interval, and it gives 9.1 to 12.7 against 9.0 to 10.6 before any of this.

## A wrong guess

That delayed acks would let a run of short writes fill the congestion window, which counts segments, and then wait 40 ms. A fix was written. But Linux acks every second short segment when it is read, whatever the
setting, and over the tunnel the 99th percentile did not move. Bulk is still acknowledged at once, as a precaution.

## Round trips for the survey

The transport's estimate needs a write in each direction. A machine that has been left out talks only to its parent in the tree, so its own delay could not be told from the parent's. The survey keeps its probes.
