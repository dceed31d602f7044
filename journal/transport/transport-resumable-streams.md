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
