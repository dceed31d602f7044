# What eight machines cost the H-LU on a fast network

**Problem.** On one host `medium` takes 1.36 to 1.41 times its bound on 8 × 4, against an aim of 1.18, and 1.09 to 1.11 on 1 × 32, against 1.06. Both aims are **missed**.

**Roofline.** On 1 × 32 [the kernels alone](idle-workers.md#what-is-left-and-what-to-try) take 1.05 times the bound, so 1.06 leaves 1% for all of the runtime, which takes about 4.
On 8 × 4, 1.18 leaves 64 core-seconds beyond what 1 × 32 takes. Moving its 19 GB takes 26 of those, at `stream`'s 1.35 ns a byte. It takes 190 in all.

**Profile.** These are of 65,536 unknowns. On a quiet 8 × 4, the workers were in tasks for 148 s, at the network for 25, and idle for 10. The bytes explain 6 s of the 25, and 430,000 packets about 5.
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

`tiled-lu`, `stream` and `pagerank` moved by 2% at most, or within their noise. In both tables the variant that ran first at 65,536 lost, so the first table's 4% may be partly the order's. Fewer packets are sure and less time is not, so it is only in `experiments/leisure.patch`.

## Bulk

`stream` on 4 × 2, on 8 cores of a busy host, beside 8 ranks of unencrypted Open MPI 4.1, which moved 12.1 GB/s in one run.

| OpenSSL | GB/s | Of MPI's | The cipher's share of the CPU | The kernel's |
|---|---|---|---|---|
| Debian 12's 3.0 | 5.8, 6.0 | 0.49, **missed** | 53% | 33% |
| conda-forge's 3.6 | 9.4, 9.4 | 0.78 | 30% | 48% |

The aim is 0.6. With 3.0, the cipher and the kernel alone would allow 0.57. So Troth's own code cannot reach it, and the [builder's choice](../docs/install.md) of library does.
A cipher of our own with VAES would too, but that is no code to keep ourselves. The kernel's TLS was not tried, since this kernel has none.
