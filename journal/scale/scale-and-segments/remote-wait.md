*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# The CPU of a remote wait

## Problem

After the move to [one-sided chains](one-sided-promises.md), `troth-bench wait-remote` on 8 nodes of 2 workers over TCP still took 9.4 µs a wait, against an aim of 2.5.
The profile was flat by function. By instruction it was not: some twenty single loads each had 0.5 to 2.4% of all CPU.

The benchmark is unchanged. It measures what it should: one promise is made, shipped, attached to, set and freed for each wait, and a task is placed remotely only once in 100 waits.

## Roofline

All figures are from one 32-core EPYC virtual machine whose speed drifts by 20%, so compare only within a row or a table.

| Measured by a pointer chase and a ping-pong | ns |
|---|---|
| A load that misses the core's cache | 200 to 300, with or without huge pages |
| A line that another core wrote | 50 or 190 for neighbours, and 400 for most pairs |
| An uncontended atomic | 6 |

A wait is three chains (attach, value, release) and 260 bytes. Each node keeps 25,000 promises alive, so every step finds its promise cold. 2.5 µs pays for eight misses in a row and nothing
else, and a wait took about twenty. So the work was to overlap the misses, and to remove the lines that threads share.

## What each change gained

Each row is alternating runs, with all of them shown or their range.

| Change | Before, µs | After |
|---|---|---|
| A link lies at its cell's slot, with a lock of its own. Index buckets are single lines, and a home made here has no entry. Polls and handles are prefetched in passes over 16. | 11.3, 11.8 | 8.5, 8.8 |
| And a container's drops are batched | 10.3, 11.4 | 7.4, 8.4 |
| And workers run brief tasks longer between writes: 18 waits a write, not 8. Beside 0.2.0, in the clear. | 8.2, 8.3 | 4.2, 5.0 |
| A coroutine's next handles are prefetched | 4.9 to 5.7 | 4.8 to 5.0 |
| The path is compiled as one piece | 4.8 to 5.0 | 4.1 to 4.8 |

Together, in three alternating runs: 4.3 µs (4.3 to 5.1), against 8.3 (7.7 to 8.6) before these changes and 9.2 (8.8 to 9.9) for 0.2.0.

Longer runs had shown no gain before (9.4 to 9.1). Our explanation is that a larger batch was then only a colder one. Now it is what the prefetching needs.

- **Links in a parallel table**, rather than merged into the cell. The hot fields would not fit the cell's second line, and misses that overlap cost no more than one.
  The price is 128 bytes for every cell of a page that has had a link, where a link used to take 192 of the heap.
- **Drops.** The first version let a promise remember that its value was tiny. It missed the futures in the same container, which cost as much. A run of eight tiny drops now starts the
  batching, so large values are still freed at once.
- **Homes found by slot** also halve the index. A late notice of release may name a freed cell, so it takes a reference by compare-and-swap before it looks.

## What is left

The aim is **missed**, by a factor of 1.7. No instruction now has over 2%. Of a run of 4.6 µs, about 1.9 are the promise and task code with the benchmark's own misses, 0.8 are encoding and applying chains,
0.6 are TLS and copies, 0.7 are the kernel's TCP and 0.6 are idle polling. The next things to try are fixed layouts for the three common chains in place of general code, and one chain for several releases.

In shared memory a wait went from 2.0 to 2.3 µs to 1.6 to 2.2, against an aim of 1, all of it from the coroutine's next handles. It is a row of lines that the other core wrote:
the cell, the waiter, the task, the queue at both ends, the coroutine and the next cell. Wakes would have to be handed over in batches.

On 8 real machines, a build from before the last two rows took 15.7 and 14.5 µs, from 23.5, against an aim of 4. Only 4 to 6 waits shared a write there, and tasks, with the wakeups that they make, took 5 µs.

## Tiny linked values

A reader of a list paid an attach and a round trip for each link. A value's image now carries up to 15 that no peer has heard of. That rule bounds the waste, since a value is carried once at most.
Carried values still need windows, because a reader may pass their handles on.

For 2,000 lists of 1,000 on 4 × 2 stand-ins, the job took 5.1 CPU seconds (4.6 to 6.2) when read from afar and 1.0 (0.9 to 1.3) at home. That is 2.1 µs a link. 0.2.0, in turn, took 15.0 (13.5 to 15.5)
and 3.2 (2.5 to 3.4), or 5.9 µs. Single runs of another sitting gave 1.5 and 3.5. So it is 0.35 to 0.43 of 0.2.0's cost beside it, and under a third of the 7 to 11 µs that set the aim.
A fifth of an earlier profile was page faults, since all the lists are shared before the first is read.

## Raising an attach's priority

A more urgent reader enlists a second node, and takes a share of weight along so that the window outlives the chain. In the simulated H-LU on 16 × 4 it changed no time (2.17 to 2.19 s against 2.16 to 2.20)
and added 1.6% to the packets when it waited 1 ms for company. So it waits 20 ms. It cannot hurry a value that is already queued, or one that comes by the tree.

## Whole steals as one chain

Only the first 64 tasks of a batch are written out for the thief to claim. Writing all of them, by dropping the count in `Balancer::write_offer`, made `sweep` on 8 nodes take 1.24 to 1.47 s against 1.16 to 1.32, on a busy host.
`skewed-sort` and `tree-search` stayed within their noise. Several lifelines write for one thief, and all but one take their batch back. So the rest of a batch, tasks with bulk, and teams still go on request.

## A hot value on 1,500 nodes of one host

The last reader had 256 KiB after 85 ms if it attached first (one run), and after 126 to 159 ms if it came late. A plain broadcast took 14 ms, so the aim of 3 times is **missed**. The home served 24 operations with early readers.
With late ones it served 156, 67 and 37 in three runs, and 24 and 184 before these changes, so the bound of 128 does not always hold. With a pause of 1.2 s before the job's end it served 24 to 28 in five runs.
So the excess comes from the end, when nothing lingers, and a relay's late releases climb the tree one by one.
With early readers each node spends 1.4 ms of CPU, in a process whose caches are cold: 43% in the kernel, and 23% in TLS, which alone equals the whole plain broadcast.
Late readers also wait for one node to send 1,500 tasks to as many peers. The next things to try are one wakeup for a whole value, by `SO_RCVLOWAT`, and sending a loop's placed tasks down the tree.
