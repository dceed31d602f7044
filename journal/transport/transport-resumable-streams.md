# Resuming a broken connection

**Problem.** A connection can break, or be closed to free a descriptor, in the middle of a frame. No operation may
be lost or applied twice, and the answer to an atomic that was applied must still arrive.

**Options.** Only the second was built; the comparison is reasoned.

1. Number the frames and resend whole ones. A half-read payload must then be thrown away or remembered, answers need
   a cache of their own, and two crossed dials must be settled before either carries data.
2. Number the bytes. Each direction is one stream, kept by the sender until acknowledged, and the parser's state
   belongs to the peer and not to the socket. Answers and acks are part of the stream, so they need no more logic.

With the second, each greeting says how much its sender has applied, and a receiver skips any byte before its own
position. Two live connections are then harmless, and every doubt (crossed dials, a full table, a malformed frame)
is settled by closing. One wrinkle: an ack can cover bytes that a new connection has yet to write, after the caller
has been told that it may reuse them. Zeros go in their place, since the receiver skips them.

Streams now [resume exactly](transport-encryption.md), with no skipping and no zeros.

Chunks need no stream numbers. A transfer is passed only by a more urgent one, so unfinished chains form a stack.

**Evidence.** A proxy resets 3% of the times it moves bytes, and lets half of the old connections trickle on. In 40
seeds of 3,000 mixed chains, every send arrived once and every fetch-add returned a different number. libFuzzer ran
1.3 million inputs through the parser and inbox under AddressSanitizer and UBSan, and found nothing.

**What went wrong.**

- When room was short, a connection at first kept its place for a fixed second. Six copies of the tests on two
  cores showed the flaw: a peer that needs longer to answer is dialled and dropped forever, and slow first contact
  is normal on exactly the clusters that run short of descriptors. A turn that ends with nothing heard now doubles.
  `PeersThatTakeSecondsToAnswerAreReachedThoughRoomIsShort` fails without that.
- The first test of running out of descriptors put 40 transports under one process's limit. It stalled: a transport
  with no connections cannot make room by closing another's. No real process holds two, so the test now gives one
  transport a process and a limit of its own. With 2,000 peers and 1,024 descriptors it passed too.
- A connection that broke in mid-greeting was reported as a stranger. Now only a caller that has signed nothing is.

## A connection's rules, in 0.4.0

| Subject | Behaviour |
|---|---|
| Encryption | Every connection is TLS 1.3: AES-128-GCM, X25519, and the attempt's key as the pre-shared key. It cannot be turned off. OpenSSL shakes hands and supplies the cipher, and `records.hpp` frames the records. On a processor with VAES, the cipher of a current OpenSSL is over four times as fast as that of 3.0. |
| Who gets in | Both ends prove that key, and compare identity. A caller has 10 s. A refusal, damage or a malformed frame closes that connection and prints one line on stderr, at most once a minute for the same host and cause. |
| Damage and broken connections | No byte has any effect before its record has passed the check. Each direction is one stream that outlives its connections, and a new one resumes at the byte that the receiver names. A record that is still unfinished after 1.5 s counts as damaged. |
| Dialling | At the start among up to 32 domains, and otherwise on first use. It takes three round trips. A refused dial is retried after 1 ms, doubling to 250 ms. |
| Order | Each lane has a priority queue, and an urgent chain passes a transfer that has begun. Order is fixed 128 KiB at a time, and the kernel is asked to hold only 64 KiB unsent. Up to 32 KiB of small chains skip the queue, if nothing in it is as urgent. |
| Patience | Only with round trips over 300 µs, a domain with work for all its workers holds chains for half of one, up to 1 ms, so that they share packets. A chain that is more urgent than all its ready tasks goes at once, and takes the rest of its lane along. |
| Copies | Pieces over 1 KiB are sealed from where they lie, and opened into where they belong. |
| Acks | They ride on every write. One goes alone after 40 ms or 2 MiB. On long paths it waits 250 ms unless the sender awaits a receipt. |
| `unreachable` | Raised after 3 s in which a peer that owes an ack sent nothing by any way, and every 3 s after that. What it sends does not count while our own packets are being lost. A pause of this process counts as 100 ms. Waiting for a free descriptor does not count. |
| First contact | A peer that has been silent for 15 s, or has never spoken, gets longer before `unreachable`: 50 ms for each peer beyond 64, up to 20 s. A caller's 10 s grow by as much. |
| Descriptors | At most half of the process's limit. The longest idle connection is closed first; if all are busy, they take turns. |
| Memory | About 0.3 MB for each driving thread, 1 kB for each peer in use and 4 kB for each idle connection. Buffers are freed after 0.1 to 0.2 s of quiet. |
| Congestion control | The system's choice between hosts, and Reno over loopback |

An urgent chain cannot pass bytes that its connection already has, and urgent data for one peer does not hold back bulk for another.
`frame.hpp`, `step_layout.hpp` and `tcp/link.hpp` define the wire format.
