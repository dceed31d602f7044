# Encrypting every connection

**Problem.** One byte changed after TCP's checksum gave a wrong result that was reported as done, and the main job moves 230 GB. Values also crossed
in the clear.

**Options.** A prototype sealed and opened 16 KiB in 4.6 µs with GMAC alone, 7.5 with AES-128-GCM under a record layer of our own, and 8.8 with TLS 1.3,
all on OpenSSL 3.0. TLS was chosen: the other two save a sixth to a half of that, and need our own records, nonces and rekeying. For the same reason there is no
switch for secrecy, since TLS 1.3 in OpenSSL 3.0 has no suite that only checks.

**Resuming.** Streams are still numbered in plaintext bytes, above TLS. A damaged record closes the connection, and the next has new keys.

A new connection used to start from a position named in the greeting, which could be stale, and the receiver skipped what it already had. That
would read bytes whose owner has freed them, now that a fetch's answer borrows its value and only the reader's weight keeps it. So each end
says its position after it has let go of any older connection, and the other resumes from exactly there. It costs half a round trip, and only on a reconnect.

**What went wrong.**

- A changed bit in a record's *length* makes the receiver wait for bytes that never come, so no check ever fails. After 3 s the sender would have called
  a healthy peer unreachable. The receiver now gives up a record that is unfinished for 1.5 s, and doubles that each time. A test changes each of a record's first 70 bytes in turn.
- `hop` went from 18 to 28 µs. The guess was its handshakes, of 1.4 ms each, so up to 32 domains now dial each other at the start. That guess was wrong, since
  the benchmark connects before it is timed. Dialling ahead stays, because it takes three round trips off each first contact, but its gain has not been measured.
- A connection that is open keeps about 15 kB of OpenSSL's state. A node that has spoken to 2,000 peers through 384 connections holds 9.3 MB, where the test had allowed 4.

**Cost.** [The transport's page](../../docs/internals/transport.md#speed) has the figures. They compare with `experiments/clear-wire`, which is the same code with no records.

## Records of our own

**Problem.** `stream` over TCP had a third of bare MPI's rate, and TLS was 42% of its CPU. `SSL_write` copies each byte before it seals it, and our buffer took a second copy. Reading was the same in reverse.

| For each byte, over both ends | ns |
|---|---|
| AES-128-GCM in OpenSSL 3.0, at 3.8 GB/s (`openssl speed`, 16 KiB, a busy EPYC with VAES) | 0.53 |
| The same in OpenSSL 4.0, at 17.1 GB/s | 0.12 |
| AES-OCB and ChaCha20-Poly1305 in 3.0, at 6.4 and 4.3 GB/s | 0.31; 0.47 |
| The kernel, from `stream`'s system time | 0.4 |

| Option | Outcome |
|---|---|
| The kernel's TLS | Not tried: this kernel has no `tls` module. |
| Larger records; OCB | Neither is TLS 1.3, so nothing could check them against OpenSSL. OCB would lose to GCM on a current library. Not built. |
| **TLS's own records, framed by us over OpenSSL's cipher** | Chosen. It is what the kernel's TLS does: the library shakes hands and gives up its keys. Tests exchange records and changes of key with `SSL_read` and `SSL_write`. |
| A current OpenSSL | The largest gain, and the builder's choice, since Troth links what the system has. Debian 12 has 3.0. |

| `stream`, 2 × 3 on six busy cores, alternating | GB/s | User CPU, s |
|---|---|---|
| `SSL_write` and `SSL_read` | 3.65, 3.60, 4.55 | 17.9, 19.1, 15.0 |
| Our records | 3.99, 4.40, 5.00 | 15.8, 14.1, 12.8 |

In three more rounds under a heavier load, user CPU was 13.9, 18.3 and 17.2 s before; 14.1, 14.2 and 12.3 with our records; and 8.4, 6.8 and 7.3 with those and OpenSSL 3.6. System time was 6 to 8 s in all.
With 3.6 the kernel is 48% of the profile, the cipher 27%, and copies outside the kernel under 1%.

The session is freed after the handshake, so the node of 2,000 peers keeps 4.4 MB, where it kept 8.4.
