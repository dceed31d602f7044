# Promises run over one-sided chains

It replaces the choice in `attach-by-notice.md`.

## Problem

In 0.2.0 every step between domains was a message to a handler. Workers queued commands under one lock for an agent under another,
so one thread encoded every value for every reader, and a stopped agent stopped its machine's readers. No put or atomic was ever posted.

## Options

The earlier entry rejected atomics because a late read took two round trips and nested futures a third. An indirect get and one fetch-add of a seed remove both.
The rest was counted from the designs, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| What peers reach | The cell's own words, with the parcel as its wire form. Every handle grows from 16 to about 40 bytes, local ones too, and peers' list nodes mix with tasks. | A separate window, which waits on the cell as a task does. An unshared promise pays nothing. Sharing a value writes out all that it reaches, read or not. |
| A window in another domain | Leases of 64 that are topped up. A loop of placed spawns runs out within one round trip, and then its results have the wrong home. | A fixed range for each peer, in memory that is never touched until used. It costs up to 4 GiB of address space. |
| Freeing a home | Test references and then weight under the cell's lock, with a generation read before each drop. | The weight holds one reference, as before, and the shard's lock covers both. |
| A reader that does not keep a large value | Give the seed back by a further chain. | It always has the head, so it takes the handles and drops them. |
| Locations after a restore | One more wave. | Windows stay open until their domain begins, and early readers wait on them. |
| Offers | Write out a thief's whole share, up to 4,096 tasks, which it may never claim. | Write out up to 64. The claim also asks for the rest. |

## Results

8 nodes of 2 workers over loopback TCP on a 32-core EPYC virtual machine. Medians of three alternating runs, with the range. The first row is from one sitting and
the others from a second, and the host's speed drifted by 20% within each.

| | `wait-remote`, µs | `hop`, µs | `tiled-lu`, % | `metg`, µs |
|---|---|---|---|---|
| 0.2.0, in the clear | 9.6 (9.4 to 10.0) | 15 (14 to 18) | 68 (64 to 72) | 35 (33 to 36) |
| Messages, with TLS | 10.8 (10.3 to 11.2) | 22 (19 to 23) | 64 (58 to 66) | 47 (41 to 59) |
| Chains | 8.4 (8.4 to 9.5) | 22 (17 to 29) | 66 (63 to 67) | 44 (35 to 48) |
| And prefetching for a batch of values | 8.4 (7.6 to 9.0) | 21 (17 to 27) | 68 (54 to 69) | 35 (34 to 48) |

The aim of 2.5 µs a wait is **missed**. We expected the lock and the command queue to be most of the cost, and they were about a fifth. The profile is now flat: a quarter
is the kernel, and no function has 5%. The benchmark keeps about 25,000 promises alive in each node, at some 600 bytes each over a cell, a link, an origin, a window and an export,
so the likely cause is cache misses. Merging the link into the cell, and naming a home by its window rather than by a hash of its address, are the next things to try.

These were each tried by a switch in the same sitting, and none showed a gain larger than the range: no batching delay; only one idle worker polling; no yield while spinning;
polling every 100 µs (7.6 µs a wait), and no cache of tiny copies (7.7). Polling every 10 µs was worse (9.9).

On 8 real machines of 8 workers one run took 23.5 µs a wait, where 0.2.0 had taken 18. Our guess is that each worker now writes its own small packets.
`experiments/longer-runs` batches them. Over loopback, in five alternating runs, it took a wait from 9.4 µs (8.7 to 9.5) to 9.1 (8.4 to 9.5), and `metg` from 40 (35 to 43) to 44 (39 to 49), so it was left out.

## What the simulator found

- A salvage read its count of dealings twice, which was safe only while one thread did all posting. A post between the two was forgotten. This was the likely cause of one run in 2,700 that lost a task.
- The last reader of a value may move it into its own result, if the value is set and dies within one epoch. But another reader could already have run in the next epoch, and so be in the checkpoint
  without its input. That fault was older than the chains, and ended one run in 3,000 as a deadlock after a restore.
- Making room after a value had been allocated, rather than before, took a receiver 3% past its budget.

## A value's way, in 0.4.0

Peers cannot reach cells or the heap. A promise that they know has a 64-byte *window* at its home, and they post chains
of operations on its words. Any worker of any node posts with no lock. This is one value's way from its set to a remote reader:

| Step | Thread | Operations | Trips |
|---|---|---|---|
| Attach | The first to wait on the proxy | `fetch_add(attaches)`, which checks the generation; `fetch_add(lent, x)` for a random `x`; `enlist(waiting, me)` | 1 |
| Late read | The home's agent, in the same chain | If the list was closed: `fetch(source)` | 1 back |
| Set | The setter, at the home | Writes the value out once, stores `source` and swaps `waiting` for "closed". For each reader on it: `deliver(source)` | 1 |
| Set from elsewhere | The setter | `deliver` to the home, whose completion sets as above. A placed task travels in the same way. | 1 more |
| Wake | Whichever polls at the reader | The completion names the proxy. It makes proxies for the value's handles, and queues the tasks. | |
| Pull | The same | Above 1 MiB only the head has come, and ranged `fetch`es bring the rest | 1 round trip |
| Release | The last to drop a handle | `fetch_add(releases)`, which checks the generation, and `fetch_add(weight, mine)`. A chain has up to 11, and a notice that lists them. It waits 20 to 250 ms to share a packet, and a tiny value's waits up to 10 ms more to share a chain. | 1 |
| Free | Whichever polls at the home | If the weight is zero: settles `lent`, and clears the window for its next generation | |

- **Weights count handles.** Each task or set that names a promise moves a random weight, modulo 2^64, from sender to receiver. The home frees the cell when its own is zero.
  A false zero has a chance of 2^-64 an update. Copies outlive their weight, in a cache.
- **A handle leads straight to its cell** in the domain that made the promise, since the address names the slot. Elsewhere an index has one cache line for it.
  What the protocol needs lies in the cell itself, under a lock of its own, and batches of handles and completions are [prefetched](remote-wait.md).
- **Futures inside a value** cost no operation. A reader gives handle *i* the weight `x` × *m*(*i*), for a fixed odd *m*, and the home later subtracts `lent` × *m*(*i*).
- **Tiny values are carried.** The image of a value or a task has up to 15 that it reaches, if they are set and no peer has heard of them. So a list costs one attach for 16 links.
- **A handle of a small type may leave attached.** When a task takes a promise's first handle away from its maker, the home *subscribes* the likely reader, and the set delivers to it with no attach.
  That is the task's domain for an input or a coroutine's future, and the maker if it keeps a future and sends the promise to its home, as a long loop of spawns does with their results.
- **A home in another domain** needs a window before any message. Each domain has a lease on up to 2^20 at every other, and 2^26 in all. When one is all in use, the maker becomes the home.
  Pages of spare windows go back to the system.
- **A hot value** goes down a tree of relays, which have windows too. A relay's first attach waits for code above the agent.
- **A large structure of futures** is published 4,096 values at a time. The first attach to a window at that edge also tells the home, which publishes the next.
- **Waves, credit, load reports and a restore's claims** are messages, which the housekeeper answers. The report's `remote_operations` counts them beside the atomics, puts and gets.

## On a card's verbs

No RDMA transport has been built. A card could carry chains as sends for this same agent to apply, with true reads for bulk. It could also do without an
agent: `--plain-verbs` makes the simulator lower every chain, with the sender taking one step for each round trip.

| Step | Lowered to | Round trips |
|---|---|---|
| `get`, `put`, `fetch_add`, `compare_swap` | The same verb | 1 |
| `swap`, or any change with a generation | A read, and compare-and-swap until it holds | 2 or more |
| `enlist` | A read; then a write to a leased node, with a compare-and-swap fenced behind it | 1 if closed, or 2 or more |
| `fetch` | Reads of the value's header, its table and its pieces | 2 or 3 |
| `notify`, `deliver` | A send | One trip |
| Branches, `answer` | The sender's own work | 0 |

The promise tests and the H-LU pass that way. These are simulated, by `troth-hlu-sim --cluster KIND --machines 8 [--plain-verbs] -- --profile small`:

| Network | Seconds with chains | With plain verbs | Packets, times as many |
|---|---|---|---|
| `rdma` | 0.73 | 0.73 | 10 |
| `ethernet` | 0.79 | 1.24 | 8 |
| `virtual` | 2.21 | 12.0 | 12 |

A card's atomics would have to be atomic with the processor's (`IBV_ATOMIC_GLOB`), and the sparse heap would need on-demand paging.
