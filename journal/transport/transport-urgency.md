# How much may be ahead of an urgent send

**Problem.** The pivot chain of an H-LU waits for urgent values, and once a byte is given to the kernel nothing can
pass it. Too little in the kernel leaves the link idle.

The link below is one queue for all connections. The real one proved not to be, which led to [a second lane](transport-lanes.md).

**Method.** This kernel has no netem, so `net-bench` carries packets through a tunnel of its own: 1.5 ms round trip,
250 MB/s, 60,000-byte packets, an unlimited queue. One run each, on a busy machine, with 1 MiB always queued. The
default setting gave 7.0 ms in two other runs, so differences under 3 ms mean little.

| Batch, unsent limit (KiB) | Send buffer (KiB) | Congestion control | Urgent round trip | Bulk |
|---|---|---|---|---|
| 128, 64 (chosen) | automatic | BBR | 10.2 ms | 244 MB/s |
| 64, 32 | automatic | BBR | 7.0 ms | 245 MB/s |
| 256, 128 | automatic | BBR | 7.9 ms | 243 MB/s |
| 128, 64 | 512 | BBR | 2.8 ms | 152 MB/s |
| 128, 64 | 768 | BBR | 3.2 ms | 168 MB/s |
| 128, 64 | 1,024 | BBR | 4.0 ms | 182 MB/s |
| 128, 64 | automatic | Reno | 18.5 ms | 219 MB/s |
| 128, 64 | 768 | Reno | 6.4 ms | 171 MB/s |

**A wrong guess.** I expected the batch and the unsent limit to set the delay. Together they are under 1 ms of this
link. The rest is bytes in flight, which congestion control sets. A fixed send buffer cuts the delay to less than
half but costs a quarter or more of the throughput, and on a 1,250 MB/s link 1,024 KiB gave 453 MB/s against 841.
So the buffer is left to the kernel. The batch is 128 KiB so that a write holds two whole large packets.

A cap that follows the measured round trip was not built. It needs a real network to tune: where the loaded round
trip is several times the least one, such a cap could throttle itself. A single 256 KiB burst took 2.6 ms under both
BBR and Reno, so the system's choice of congestion control is kept.

**Bulk CPU.** Over loopback the transport spends 0.8 to 1.1 ns a byte against 0.3 to 0.4 for blocking sockets. In a
profile the largest entries were the kernel's wake-ups and task switches (33% against 13%), and none of the
transport's own functions was among the top sixteen. Raising the unsent limit to 256 KiB gave 0.53 and 0.97 ns in two
runs, which is within the noise.

**Acks.** A lone packet costs about 150 µs of CPU on the target cluster. With 31 peers that only listen, an ack every
20 ms would take a quarter of a core, so they wait 40 ms. That figure is reasoned, not measured. Acks carry the
sender's time and echo the last one heard, so the round-trip estimate leaves out the wait.
