# The bookkeeping of a remote wait

## Problem

`troth-bench wait-remote` over TCP took 10 µs of CPU, against an aim of 2, and the encrypted wire alone needs 0.6. A wait was three chains (attach, value, release), seven operations,
275 bytes, seven locks that threads shared, and about twenty cache misses in a row. A [shelved patch](../scale/scale-and-segments/remote-wait.md) had reached 4.3 to 6 µs by overlapping the misses.
This entry covers what lies above the transport. The benchmark is unchanged.

## Roofline

Each node of the benchmark keeps 25,000 promises alive, so every step finds its promise cold, and a miss costs 200 to 300 ns here. A wait must make a promise, ship its handle, set it, wake a
coroutine and free both ends. That is a local wait (0.3 µs), the wire (0.6) and what the second domain adds. So 2 µs leaves room for four misses that do not overlap, and for one chain.

## What was built

| Change | Why |
|---|---|
| The link is the cell's last 32 bytes, with its own lock. A window waits by a bit of the cell's state. | No allocation of 192 bytes, no pointer to follow, and no lock line that threads share. What only large, hot or lingering values need is in `LinkDetails`, made on demand. |
| An attach's seed is a hash of the proxy's slot, generation and count of copies | It need not be stored, which is what let the link fit. |
| A promise that was made here is found by its slot, home or proxy. The others have one line of an index. | Half of all links touch no hash table. A proxy joins the index only if it outlives its handles, or is wide. |
| Releases of tiny values gather in their thread, and 11 share a chain | It has plain `fetch_add`s and one put with a notice, so it needs no new verb. Each still checks its generation. The window names its cell, so the notice needs no lookup. |
| Handles, completions, frees and a task's last drops go in prefetched batches of 16. A coroutine's next handles, and the next coroutines in a queue, are prefetched. | The misses that remain overlap. |
| [Subscriptions](../../src/runtime/promise/subscriptions.hpp): a first handle of a small type leaves attached | No attach chain, list node or trip. |
| [Tiny values are carried](../../src/runtime/promise/carried.hpp) by values and by tasks | A list of 160 links takes 10 attaches and not 160. A task with three ready inputs takes none. |

A wait is now 1.1 chains, 3.2 operations and 171 bytes.

## What each change gained

These are of 3 nodes of 2 workers on 6 cores of an EPYC virtual machine whose load was 50 to 70 from other work, which adds cache misses and idle polling. No quiet host was to be had, and 8 × 2 was not run.
Each row adds to the one above, and the five runs of all rows alternated.

| `wait-remote` over TCP | Median, µs | Range | Bytes | Operations |
|---|---|---|---|---|
| Before | 8.6 | 7.6 to 8.9 | 275 | 7.1 |
| Links in cells, lookup by slot, batched releases, and prefetching for batches | 5.7 | 4.5 to 6.4 | 246 | 6.2 |
| A coroutine's next handles, and a task's last drops | 5.0 | 4.5 to 5.4 | 245 | 6.2 |
| Subscriptions, and carried values, which it does not use | 4.4 | 3.4 to 5.1 | 171 | 3.2 |
| The next coroutines in a queue, and the words of a long chain | 4.2 | 3.7 to 4.5 | 171 | 3.2 |
| With the transport's cheaper chains and larger batches | 3.4 | 2.9 to 4.1 | 167 | 3.2 to 3.5 |

After the first step, each gain is within the noise by itself. In shared memory five runs gave 1.8 µs (0.9 to 2.4) against 2.3 (2.0 to 5.2), and four later ones 2.4 against 2.7, so no gain is proved.
`wait-local` on one worker took 278 ns against 287 in eight runs, after six had given 304 against 262. `empty`, `coroutine`, `fan-in` and `hop` stayed within their noise.

The H-LU holds. Simulated on 8 × 4 with 32,768 unknowns and two seeds, it took 3.13 to 3.14 s against 3.14 to 3.15 on the virtual cluster, and 1.49 s both ways on Ethernet. On 8 × 4 stand-ins that shared 6 cores,
16,384 unknowns took 34 to 39 s of CPU against 35 to 38, with the same digest. It counts 17% more operations. That is probably because every chain of releases now raises a notice, where only the last used to.

`campaign.py` ran 1.2 × 10^8 racing waits over TCP and 2.5 × 10^7 between processes, with no fault. That is short of 10^9. Commit cc3077c4 later passed that many: 7 × 10^8 between threads, 2.5 × 10^8 between processes and 5 × 10^7 over TCP.

## Designs that were weighed and not built

- **Links in a parallel table,** as in the shelved patch. It takes two more lines and another page for each promise, and its pages need accounts of their own.
- **Attaching in batches** as a coroutine starts. A chain has one answer, so each future needs a branch and an answer of its own for the late case. That is four steps, as many as an attach runs.
- **Subscribing whatever the type,** and turning large values away. A large value's reader would then attach only after the set, a round trip later than today. So the encoder says whether the type is small.
  It is only a hint: a value that turns out large is withheld, and a third of the simulator's programs claim it falsely.
- **Subscribing a spawner to its child's result.** A spawner usually hands that future on, so it would add a chain to most tasks.
- **A release that rides with the delivery.** The home would free the promise as it sent the value, and the reader's copy would be the only one. But checkpoints save values at their homes, and a reader
  that has not yet resumed at the cut would be saved without its input. Proxies would have to save such orphans, a restore would have to know not to claim them, and a handle that is passed on
  would have to take the value along. Batched, a release now costs 30 bytes and about 3% of the CPU, so that was not worth the risk.

## Wrong guesses

- We expected to remove the index for homes in leased windows too, by keeping the cell's slot in the window. Releases do use that. But `troth why` and the result's writer ask by address alone, so those homes kept their entries.
- Prefetching a coroutine's next handles as it resumed only moved the stall: `Worker::run` became 7% of all CPU, in a row of five dependent loads. Spreading that row over the next four tasks of the queue made it under 4%.

## Why fuller packets do not come

The aim over loopback is **missed**, at 3.45 µs. In the timed pass on 4 × 2, the kernel has 24% of the CPU, promises 20%, tasks 20%, idle polling 15%, chains 8% and TLS 4%. No instruction has over 2%.

We had expected larger packets to come first. Counting each flush by its cause showed why they do not. A rally has one value under way, and its coroutines keep their workers, so the values pile up at whichever worker is slowest just then.
The others run dry after 10 to 18 tasks, must send what they have, at 7.5 µs a packet, and spin. That made over half of the packets. A task takes about 1.0 µs and handling its value 0.6. So with no idle time and 32 waits in each packet, which is half of what a node has for one peer,
a wait would still take 2.0 µs.

| 8 × 2 on a quiet host, nine runs in turn | Median, µs | Range | Waits a packet |
|---|---|---|---|
| e4c967f | 3.73 | 3.31 to 4.62 | 19 |
| **With [the ring of wakes](../tasks/wakes-between-workers.md), and prefetches for new cells and a coroutine's start** | 3.45 | 3.17 to 3.81 | 20 |
| The prefetches alone | 3.42 | 3.16 to 4.12 | 21 |
| The second row, and a flush takes the other workers' held chains along | 3.54 | 3.26 to 4.01 | 20 |
| Or a run has at least 32 tasks | 3.76 | 2.92 to 3.96 | 21 |
| Or one slow task does not end a run | 3.53 | 3.00 to 4.06 | 21 |
| Or those three, and a poll every 50 µs | 3.32 | 2.99 to 3.81 | 24 |
| Or a busy worker leaves the network to an idle one | 3.58 | 3.11 to 4.17 | 20 |
| Or all but one idle worker sleep after 20 µs | 3.52 | 3.24 to 4.13 | 21 |

None of the last six is outside the second's range, so they are only in `experiments/remote-wait.patch`. Where sleeping is cheap beside the trip, [rounds](../placement/rounds.md) do fill the packets.

These were sized from the profile, and not built. Together they would save about a tenth.

| Design | It could save | It would cost |
|---|---|---|
| A lazy export of a subscribed value | 2% | A second reader would wait for code above the home's agent. |
| A subscribed value of 50 bytes, and not 96 | 2%, of TLS and copies | A second encoding of a value's shape |
| A release that rides with the delivery | 4% | See above. |

In three later turns on a quiet host, ec9ac9c4 took 4.17, 3.97 and 4.58 µs, and 4e8ca06 took 9.14, 10.10 and 10.66. In shared memory they took 1.19, 1.16 and 1.29, and 1.89, 1.83 and 2.13.
A profile of 9e53c13b over TCP on 4 × 2 was as flat as before. Workers were idle for 26% of the time, the clock had 6% of the samples, and no other function over 2.5%.

## On many workers

On 2 × 16 a wait takes 6.0 to 6.5 µs, with 16 in a packet, and none of the changes above moves that by a tenth. Each worker sends its own packets, and nearly every line that a poll writes is another core's to read.

| Share of the nodes' samples in both passes, one run each, % | Promises | Tasks | Chains | TLS | Idle polling and yields | Sockets and epoll | Page faults |
|---|---|---|---|---|---|---|---|
| 8 × 2 | 31 | 15 | 11 | 6 | 9 | 20 | 2 |
| 2 × 16, on a host that took a sixth of the time away | 15 | 8 | 6 | 3 | 21 | 14 | 30 |

In an undisturbed run on 2 × 16, one lock of the kernel's had 8.5%. We took it for epoll's, but it was the page table's. A fresh page of windows was read before it was written, so it faulted twice, and the second fault interrupted all 16 cores with that lock held.
It is now written first. That concerns the first pass: the timed one took 6.3 µs against 6.4, in six runs. Apart from faults and idling, each part costs about as much for each wait as on 8 × 2.

| Two runs each, in turn, µs | 2 × 16 | 8 × 2 |
|---|---|---|
| As it was | 6.1, 6.8 | 3.4, 4.0 |
| Only the lookout polls, however busy the network | 5.9, 6.4 | 3.2, 4.4 |
| Workers leave their chains for it to send | 5.9, 6.2 | 3.7, 3.9 |
| Both | 6.1, 6.1 | 3.4, 4.0 |

A third round met a disturbed host, in which these three took 9.5 to 11.1 against 6.4. None is a sure gain, so they are only in `experiments/one-poller.patch`.

| Feared at 64 workers | Now |
|---|---|
| One epoll set | Only the [lookout](chains-and-batches.md#who-polls), and workers whose last poll brought something, call it. |
| The housekeeper's scan | It comes less often as workers are added, and had under 0.1% of the samples on 2 × 16. |
| One thread that saves | [Several do](../recovery/younger-cuts.md). |
| Nodes that never drive a socket | Still so. The H-LU at 32,768 on two machines takes 1.88 to 1.95 s with 16 nodes of one worker each, and 1.69 to 1.72 with the default of one node of 16. That 12% bounds the gain. Sockets and TLS sessions are the first process's own, so the others would each need connections to every peer, or OpenSSL's state in the shared heap. Neither was built. |
| NUMA | [Built](../tasks/workers-on-one-core.md#numa-nodes), but never timed. |

## A loop that spawns to other machines

A million tiny tasks that one loop placed on four machines, and one task gathered, took 2 µs each. The aim is 0.5. The spawner's own work, which is the roofline, is 0.35 to 0.55 µs a task, and no function has a tenth of it.
The rest came after the loop: the gather attached to each result in turn, and only then did the values start back.

So a spawner is subscribed to its child's result after all, from its 256th child on, if the result is small and the child's inputs are set. A chain such as `hop` has unset inputs, and gets no second delivery.
A wrong guess costs one small chain.

| 4 stand-ins × 2 on a quiet host, in turn | µs a task | Operations | Bytes |
|---|---|---|---|
| Attaching, 12 loops | 1.5 to 2.2 | 9 | 355 |
| **Subscribed**, 12 loops | 0.53 to 0.73 | 4 | 275 |
| The same loop in another program, kept to 8 cores: 4e8ca06 | 3.3, 1.8, 2.1 | | |
| **Subscribed** | 0.43, 0.45, 0.47 | | |

The counts are for each task that left, on 4 × 1. There the spawner's one worker also takes every value, and on busy cores both ways took 0.7 to 1.5 µs.
