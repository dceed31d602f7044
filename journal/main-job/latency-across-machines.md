# Where the main job's time goes across machines

## Problem

On 32 real machines of 8 cores the H-LU took 5.9 ms for each pivot, against a bound of 0.9 ms and a replay that predicted 2.05.
Cores were two-thirds idle and only 3.5 kB a task crossed the network. So it is neither CPU nor bandwidth.

## How we knew

Every task is traced with its parent and with the maker of the input that came last. `tools/critical_path.py` walks that chain
back. In 3.0 s of `medium` it found 0.23 s of running, 0.3 s in queues and 2.5 s in 320 waits for the network, about 7 ms each.
The machines' clocks differ by up to 20 ms, so single steps are unreliable and only sums over many are used.

A bare UDP round trip during the job averaged 2.8 ms (10th percentile 1.6, 99th 7.5). The replay had assumed 1.3. Stamping every
message then showed 1.5 to 3 ms a one-way trip *above* the least seen, and single `recv` calls of 10 ms.

## What was tried

65,536 unknowns on 32 machines, checkpoints off, one run each. Repeats of one setting differ by about 10%.

| Change | Seconds |
|---|---|
| None | 5.7 to 6.3 |
| Send buffer of 128 KiB; pacing at 50 MB/s a peer; CUBIC | 6.5; 5.7; 5.7 |
| Workers at idle priority | 6.2 |
| Idle workers spin 10 µs, not 500 | 5.5, and a third less CPU |
| Touch fresh memory ahead, with `madvise(MADV_POPULATE_WRITE)` | 7.0 to 9.7 |
| **Touch fresh memory ahead, with an atomic OR of 0** | **4.7**, against 6.1 without in the same batch |
| Then: only the agent's thread drives the network; workers at nice 10 | 4.8; 4.9 |
| Then: narrow strips of 512; of 1,024 | 5.3; 6.8 |
| Then: wide strips of 1,024; of 4,096 | 4.8; 4.7 |
| Then: 16 machines | 5.2 |

On `medium`, never batching gave 24.0 s and never stealing 23.9 s, against 24.6 s.

The 10 ms calls were first touches of huge pages, met by the thread that held the agent. The first cure made things worse:
`madvise` holds the address space's lock, and any thread that then grew its malloc arena waited up to 100 ms.

Kept: the thread that touches memory ahead, and a short spin when round trips exceed 0.8 ms.

## Wrong guesses

- That bulk data ahead of urgent messages in the kernel was the cause. No limit on bytes in flight helped.
- That spinning workers starved the network's threads. Priorities changed nothing.
- That a slower network would favour wider strips. The pivot machine's queue grows faster than the trips shrink.

## What is left

[Later probes](../placement/fetch-ahead.md) showed that the link is not one queue, and tried both ideas below.

A trip now costs about 2 ms against 1.4 for bare UDP under the same load, so at most a third remains in the runtime. The rest is
the number of trips: about 0.6 a pivot, some of them round trips. Two ideas are not built: unfolding a block's products before
its rank test, and letting a spawner attach on behalf of the machine that will run the task.

## The same fault, twice more

**Hot values.** On a quiet host, 256 KiB reached 1,500 nodes in 154 ms against 15 ms for a plain broadcast, but 4 KiB took 14.5 ms. So
the tree was fine, and each node was touching fresh memory for its copy. Keeping 1 MiB touched ahead even in a small heap gave 25 ms.

**The cache of copies.** It kept every unreferenced copy up to 2 GiB a machine, and most are never read again. It now starts at 16 MiB
and grows when something that it dropped is fetched again. `medium` on 8 stand-in machines, one run each: peak 16.6 GB to 7.4, bytes
moved 21.1 GB to 22.1, 36.9 s to 35.3. `tiled-lu` over TCP, the case that prompted it, did not change beyond its noise (31 to 39%
before, 32 to 43% after).

## Checkpoints

`tidewell` on 32 machines took 208 s with checkpoints, where the short runs without them suggest about 155. Copies went out at full
speed from every machine at once, so they are now paced over two seconds. That is reasoned from the link being one queue; the pair of
runs that would show its effect has not been made.

On 8 real machines of 4 cores `medium` took 49.6 s with no checkpoints, 51.3 s with 4 and 51.7 s with 9. Most of the cost is copying
each factor once, whatever the interval, while a lost machine cost 12 s of repeated work. So the interval went from a hundred times a
checkpoint's cost to thirty.
