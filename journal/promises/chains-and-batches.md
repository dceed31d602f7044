# Cheaper chains, fuller packets, and who polls

**Problem.** Of a remote wait's 8 to 10 µs of CPU, about 4 were put down to chains, the kernel, TLS and polling, and 10 waits shared a packet.
A bare program with the same encrypted traffic needs 0.6 µs, with 63 in a packet. Every idle worker called one epoll set, and read every port.

**Method.** "Quiet" figures are from an idle 32-core AMD EPYC virtual machine, over loopback, with the builds taking turns. The rest are from 4 cores of a very busy one, where only counts and shares are sound.
Changes were switched off one at a time by variables, which are gone.

## Chains

A profile of `wait-remote` on 2 × 2 gave `src/rma` 0.9 µs a wait, for three chains: 0.46 in copying records from ring to batch to log, with their allocations; 0.19 in parsing; 0.14 in `Port::post`; 0.14 in applying; and 0.09 in encoding.

| Option | Outcome |
|---|---|
| Steps of 8-byte words, run where they lie | Not built. An attach would grow from about 100 bytes to 200, and at 1.3 ns a byte that costs more than all its parsing. |
| A cache of compiled shapes at the receiver, found by a masked comparison | Not built. By estimate it saves 25 ns a wait over the next row, and needs `pext`, which is very slow before Zen 3. |
| **Fixed fields, and numbers of 1, 5 or 9 bytes** | The builder is inline, so the compiler is what compiles each caller's shape. The bytes of a wait stayed at 270. |
| **A post's fields written straight into the ring** | `Port::post` fell from 1.5% of the samples to 0.55%. |
| **Small chains of one flush joined into one record** | The outbox and the log work once for 4 KiB. They left the profile. |

Together they took `src/rma` from 9.8% of the samples to 6.4%. With the promises' new design, which came meanwhile, building, posting, parsing and applying chains are under 0.2 µs a wait.

## Batches

A worker in a run of brief tasks now holds its port. The first design held it until the work ran out or 250 µs had passed. Quiet, with the old promises:

| `wait-remote`, µs | 8 × 2 | Waits a packet | 2 × 16 | Waits a packet |
|---|---|---|---|---|
| Before | 11.6, 10.6, 10.4 | 8.6 | 15.9, 17.0, 16.3 | 8.8 |
| All changes | 9.0, 8.5, 8.3 | 18 | 12.3, 12.8, 13.0 | 16 |
| With no holding | 8.6, 8.7, 9.1 | 8.8 | | |
| Holding for 1 ms | 8.3, 8.3, 8.4 | 23 | | |
| With every idle worker polling | 8.2, 8.4, 7.9 | 19 | 13.3, 13.5, 12.5 | 16 |

**The wrong guess was that full packets would save most of the CPU.** Twice the waits in a packet saved 0.1 µs. A rally has one value under way, so what one side holds back the other lacks, and that one spins.
With the new promises, on the busy machine:

| | 2 × 1, µs | Waits a packet | 2 × 2, µs | Waits a packet |
|---|---|---|---|---|
| No holding | 3.3, 3.0, 2.5, 2.4 | 26 | 3.5, 3.5, 3.1, 2.8 | 15 |
| Until the work runs out | 4.0, 4.0, 3.6, 3.4 | 72 | 3.2, 2.7, 2.7, 3.3 | 41 |
| **Until half of it is done** | 3.6, 2.6, 2.9, 2.9 | 38 | 3.6, 3.3, 2.6, 3.2 | 26 |

At 72 the two sides take turns, and half of the profile is spinning. So a run ends half way on a fast network. On a slow one no reply can come within a run, and it goes on.
On 8 × 2 a worker has at most 64 rallies, with two peers, so 60 in a packet would need both workers of every node to go in step.

Two faults of the first design:

- One task of 65 µs in each hundred waits ended the hold, and made a fifth of the packets. What counts now is the mean of the run.
- `hop` on 8 × 2 went from 20 µs to 22.7, since the poll after a task no longer sent its value, and so stood before the flush that did. No poll now comes in a held run's first 25 µs.

## Who polls

One idle worker is the lookout, by a lease of 10 µs. A lock around `epoll_wait` was considered, but each release would cost every idle worker a cache miss. A set for each worker ties a connection to a thread that may be in a long task.
A worker whose last poll brought something polls on regardless, so bulk is still read by many.

| Quiet | Before | With the lookout | Without |
|---|---|---|---|
| `hop` on 2 × 16, µs | 24.0, 20.4, 20.0 | 15.5, 16.2, 19.8 | 19.7, 20.5, 21.8 |
| `stream` on 2 × 16, GB/s | 9.7, 10.0, 9.8 | 9.4, 9.5, 9.6 | 9.2, 9.2, 9.7 |

The housekeeper's scan of the queues now comes once in 12 µs for each worker, so its share of the time does not grow with them. Its gain was not measured apart.

In the same runs `metg` on 8 × 2 went from 44, 55 and 44 µs to 39, 42 and 41, and `tiled-lu` from 60, 57 and 61% to 60, 68 and 64. The H-LU at 32,768 on 8 machines of 4 took 2.29 s and then 2.31,
and `troth-bem --seafloor 65536` on 8 of 2 took 2.10 and 2.08: no change.

A second comparison, of the final design with the new promises, met a host that took much of the machine's time away. `wait-remote` on 2 × 16 went from 15.3, 22.1 and 9.3 µs to 7.2, 7.8 and 10.1.
`hop`, `metg`, `tiled-lu` and both solvers were within its noise. But `stream` on 2 × 16 went from 10.0, 10.4 and 4.0 GB/s to 4.8, 7.4 and 5.7. Whether that is real is not known: on 2 × 2 it went from 2.6, 2.8 and 3.1 to 2.7, 2.9 and 3.1.
The housekeeper's step had under 0.1% of the samples on 2 × 16.

## Watching a slow network

With loopback forced to count as slow, a watcher took `hop` on 2 × 2 from 61, 30 and 57 µs to 24, 23 and 22. It costs up to one core while a machine has idle workers. So it is only for programs with priorities:
on real machines, spinning for 5 ms had taken the bare program from 1.3 µs a wait to 18. It was not run on real machines. The simulator shows no gain:

| H-LU at 32,768 on 32 × 8, seconds, two seeds | `virtual` | `noisy` | Packets, thousands |
|---|---|---|---|
| Before | 1.69, 1.59 | 1.72, 1.70 | 203 to 224 |
| All else, with no watcher | 1.69, 1.56 | 1.72, 1.65 | 200 to 221 |
| **With the watcher** | 1.71, 1.57 | 1.72, 1.71 | 198 to 215 |
| And no patience at all | 1.62, 1.61 | 1.72, 1.65 | 222 to 227 |

Patience stays: without it 64 machines of one core were 3% slower, and they and the fast networks sent over a fifth more packets.
The first watcher added its whole 20 ms to every job, whose end waits for all workers to sleep. It now stops when no task of its domain is unfinished.

## Not done

Only a domain's first node has sockets. An `SSL` cannot lie in the shared heap, so the others would need connections of their own.
