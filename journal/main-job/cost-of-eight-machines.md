# What eight machines cost the H-LU on a fast network

**Problem.** On one host `medium` takes 1.36 to 1.41 times its bound on 8 × 4, against an aim of 1.18, and 1.09 to 1.11 on 1 × 32, against 1.06. Both aims are **missed**.

**Roofline.** On 1 × 32 [the kernels alone](../tasks/idle-workers.md#what-is-left-and-what-to-try) take 1.05 times the bound, so 1.06 leaves 1% for all of the runtime, which takes about 4. [The task's path](../tasks/task-path.md#what-is-left-and-what-to-try) has that profile, and the designs that were tried.
On 8 × 4, 1.18 leaves 64 core-seconds beyond what 1 × 32 takes. Moving its 19 GB takes 26 of those, at `stream`'s 1.35 ns a byte. The keepers, which copy the checkpoints, take 35 more. That leaves nothing for packets, so the aim is out of reach with this cipher and this placement.

**Profile.** [Stopwatches](../../experiments/eight-machines/README.md) timed each part of a turn at the network, and the kernel counted each thread's time. These are core-seconds of `medium` at 9e53c13b on a quiet host.
They are the mean of the last two of three turns, since the first had more system time, probably for memory that the virtual machine had never touched.

| Where the 32 workers were | 1 × 32 | 8 × 4 | More |
|---|---|---|---|
| In tasks | 770 | 832 | 62 |
| In `send`, 1.9 million times | | 26 | 26 |
| In `recv` | | 12 | 12 |
| Polling, 3.2 million times | | 7 | 7 |
| Sealing records | | 12 | 12 |
| Opening records and applying their chains | | 18 | 18 |
| Moving chains from ports to lanes | | 12 | 12 |
| Handling completions | | 13 | 13 |
| Keeping house, 2.1 million times | | 15 | 15 |
| In the rest of those turns, by subtraction | | 7 | 7 |
| Idle | 10 | 24 | 14 |
| Before the start and after the end | 3 | 9 | 6 |
| All | 783 | 987 | 204 |

Those times include waiting for a core, which was 54 against 6. The keepers took 32 more than on one machine, etcd 4, and the nodes' other threads 5 more. If the waits fall evenly, they are 40 of the 62 in tasks.
The other 22 were not timed apart. Samples of 65,536 unknowns on 4 × 2 and 1 × 8 put them in the runtime: its code for tasks, promises and allocation took 10.5 s against 5.1, and the kernels 128.6 against 127.8.
So the turns at the network are the largest part, 122, and the bytes explain a fifth of that. A `send` takes 14 µs here and 7.5 in `wait-remote`, probably because it follows a task that has emptied the caches.

An earlier profile was of 65,536 unknowns. On a quiet 8 × 4, the workers were in tasks for 148 s, at the network for 25, and idle for 10. The bytes explain 6 s of the 25, and 430,000 packets about 5.
On a busy 4 × 2, the samples were: kernels 85%, the system 5.4 (a quarter of it clearing fresh pages), tasks 3.1, polling 1.8, TLS 1.4, promises 1.4 and chains 1.1. Keepers add 3.5. No function of the runtime's has over 0.5%.

## Waiting longer while there is work in hand

| Quiet 8 × 4, 65,536 unknowns, in turn | Seconds | At the network, s | Packets, thousands |
|---|---|---|---|
| Patience of 50 µs, and a poll after nearly every task | 5.88, 5.71, 5.77 | 25 to 27 | 430 |
| Patience of 500 µs | 5.72, 5.64, 5.58 | 22 to 24 | 345 |
| And each worker polls every 400 µs | 5.64, 5.56, 5.48 | 19 to 21 | 320 |

Those constants would starve a program of short tasks. So they were made to follow the work that is ready: its number of tasks for each worker, times their recent mean.
Traffic then waits for a quarter of that, up to 500 µs. This comparison met a host that took time away.

| In turn, the new one first | With it | Without |
|---|---|---|
| 65,536 unknowns, s | 8.31, 6.29, 6.01 | 7.85, 6.09, 5.84 |
| `medium`, one pair: s; CPU s; millions of packets | 32.5; 940; 1.57 | 32.7; 951; 1.97 |
| Simulated on `ethernet`: 16,384 and 65,536 unknowns, s | 0.906, 4.65 | 0.893, 4.67 |

`tiled-lu`, `stream` and `pagerank` moved by 2% at most, or within their noise. In both tables the variant that ran first at 65,536 lost, so the first table's 4% may be partly the order's. Fewer packets are sure and less time is not, so it was left out.

The profile above made it worth a bolder try: traffic waits for half of the work in hand, up to 1 ms, and polls come four times in that. Both sides have the stopwatches, and the order changed with each turn.

| `medium` on a quiet host | Seconds | × the bound of 22.3 s | At the network | Keepers | Packets, millions | Checkpoints |
|---|---|---|---|---|---|---|
| 1 × 32 | 24.90, 24.46, 24.48 | 1.10 | | 1 | | 12 |
| 8 × 4 | 31.50, 30.94, 30.74 | 1.39 | 124, 122, 121 | 35, 35, 31 | 1.9 to 2.0 | 18, 17, 19 |
| 8 × 4, waiting longer | 29.72, 29.68, 29.77 | 1.33 | 99, 97, 98 | 24, 25, 25 | 1.3 to 1.4 | 10, 11, 10 |

That is 4% in every turn, with the same digest. But only 24 of its 36 core-seconds are the network's. The job also took fewer checkpoints, for a reason that was not found, so a loss would cost it more.
With no checkpoints and no stopwatches it took 31.48, 28.65 and 28.57 s, against 30.05, 29.85 and 29.35. The host took 58 core-seconds from the first pair. So about 3% is the design's own, and checkpoints cost about 3% too.
Even with both gains, `medium` takes 1.28 times its bound. The design changes the timing of every job on a fast network, and no other program was timed with these constants. So it stays in the trials' patch, as the first thing to take up.

With no stopwatches, and in turn, 4e8ca06 took 32.88, 32.10 and 32.76 s on 8 × 4, and ec9ac9c4 took 30.80, 30.45 and 31.18. The host took more time from the former. On 1 × 32 they took 24.47, 24.65 and 24.75, and 24.54, 24.39 and 24.45.

## Bulk

`stream` on 4 × 2, on 8 cores of a busy host, beside 8 ranks of unencrypted Open MPI 4.1, which moved 12.1 GB/s in one run.

| OpenSSL | GB/s | Of MPI's | The cipher's share of the CPU | The kernel's |
|---|---|---|---|---|
| Debian 12's 3.0 | 5.8, 6.0 | 0.49, **missed** | 53% | 33% |
| conda-forge's 3.6 | 9.4, 9.4 | 0.78 | 30% | 48% |

On 8 cores of a quiet host, with 3.0 and in turn, 9e53c13b moved 4.8, 5.3 and 5.3 GB/s, and MPI 7.7, 11.1 and 7.0. That is 0.62, 0.48 and 0.76, so it **missed** when MPI ran at its best.

The aim is 0.6. With 3.0, the cipher and the kernel alone would allow 0.57. So Troth's own code cannot reach it, and the [builder's choice](../../docs/start/install.md) of library does.
A cipher of our own with VAES would too, but that is no code to keep ourselves. The kernel's TLS was not tried, since this kernel has none.
