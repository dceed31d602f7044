# Between machines, attach, set, release and steal are puts with a notice

This was the protocol up to 0.2.0. `one-sided-promises.md` replaces it.

## Problem

The agent may offer only what an RDMA card does. The first sketch used remote atomics for everything: a
compare-and-swap to attach, then gets to read a value that was already set. On the target network a round trip is
1.3 ms and a lone packet costs 150 µs of CPU, so what matters is the count of dependent trips and of packets.

## Options

Counted from the protocols, not measured.

| Step | Remote atomics and gets | Put with a notice |
|---|---|---|
| Attach before the set | 2 packets (request, reply) | 1 |
| Read a value that is already set | 2 round trips: the atomic with the descriptor, then the bytes | 1 |
| Futures inside that value | Borrowed, with a further round trip for weight | Their weight rides along |
| A subscriber word is taken | Another round trip | No such case |
| Release | Fetch-add, reply, and a notice if it reached zero | 1, batched |
| Steal | Tasks must be encoded in advance, in case | Encoded when taken |

Most reads in an H-LU are late, because a factor is read long after it is made. So the second row decides.

## Choice

Across machines each step is one put with a completion notice, which the promise layer handles on the agent's
thread with no help from any worker. The race of attach against set is still one atomic on one word: the agent
joins the cell's waiter list exactly as a task does. Inside a machine every step is a CPU atomic on shared memory.

Gets are used where they are better: a bulk above 1 MiB is offered and pulled, a window at a time. That bounds the
sender's memory, lets a relay pass on what it has so far, and keeps a slow reader from delaying its siblings.

The transport has the atomics too, with their generation check, and they are tested; the runtime does not use
them today. On real RDMA, where a round trip is 2 µs and remote CPU is the scarce thing, the balance could tip back.

## What this removed

There are no fixed receive buffers and so no credits. A push lands in the heap, it goes only to a domain that
asked for it, and the receiver evicts it if it has no room. Releases can therefore never be stuck behind pushes.
