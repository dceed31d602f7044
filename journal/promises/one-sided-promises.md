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
