# Additions to [transport-encryption.md](../../transport/transport-encryption.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## With and without records

These ran over loopback on an otherwise idle 32-core AMD EPYC virtual machine, with OpenSSL 3.0. Each is the median of three alternating runs, and then their range.
The comparison is the same code with [no records](../../../experiments/clear-wire/README.md). CPU is that of both ends.

| Whole jobs, under `troth run` | With TLS | In the clear |
|---|---|---|
| `troth-hlu --unknowns 65536`, `--machines 8 --workers 4`, moving 4.2 GB: seconds | 6.18 (6.10 to 6.26) | 5.99 (5.90 to 6.19) |
| Its CPU seconds | 181 (179 to 182) | 174 (172 to 178) |
| `troth-bench stream --bytes 32KiB`, 2 × 16 over TCP: GB/s | 7.6 (7.5 to 7.8) | 8.8 (8.4 to 8.9) |
| `troth-bench wait-remote`, 2 × 4 over TCP: millions of `remote_operations` a second | 6.0 (5.7 to 6.0) | 5.9 (5.7 to 5.9) |

| The transport alone | With TLS | In the clear |
|---|---|---|
| `net-rallies --threads 4`: millions of chains a second | 7.3 (6.7 to 7.6) | 6.7 (6.5 to 8.5) |
| The same with `--lanes 1` | 3.7 (2.9 to 4.3) | 4.0 (3.6 to 4.7) |
| `--threads 2 --window 64`: CPU µs for a late read, its answer and its release | 2.2 (1.9 to 2.6) | 1.9 (1.9 to 2.1) |
| `--threads 16 --bytes 32768 --window 16`: GB/s | 12.5 (11.2 to 12.6) | 17.3 (16.3 to 17.5) |
| The same with `--lanes 1` | 1.8 (1.8 to 1.9) | 3.8 (3.4 to 4.0) |
| `net-bench`: round trip of 64 bytes in µs, where bare sockets took 9 to 17 | 20 (17 to 21) | 13 (12 to 16) |
| `net-bench`: CPU ns a byte, for 32 kB | 1.4 (1.4 to 1.6) | 0.9 (0.7 to 0.9) |

So encryption costs about 0.5 to 0.8 ns a byte, and 2 to 4 µs for a lone trip. `net-bench --round-trip-us 2600 --mb-s 65` puts a slow link in a private network namespace, which needs
access to `/dev/net/tun`.
