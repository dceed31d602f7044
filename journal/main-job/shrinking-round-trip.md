# Why long jobs slowed down

## The problem

On real machines a pivot cost more in a long job than in a short one, and [the simulator did not show it](../placement/fetch-ahead.md#why-a-pivots-cost-grows).
Every search so far had looked for something that grows with the system's *size*.

## How we knew

`tidewell` ran on 4 machines of 8 cores, with each machine's idle time and each connection's bytes logged every few seconds. For two minutes the slowest
machine was never idle. Later all four were idle for a quarter to a half of the time. Pair after pair had stopped using its second connection,
and never took it up again. So the cause grew with *time*.

That choice, and how long idle workers spin, follow a peer's least round trip, which is kept for good. A sample used a reading of the clock from before the socket was read. If the
thread lost its core between the two, the bytes seemed to have arrived before they did. One such sample among millions was enough.

The clock is now read after the socket. Every error then makes a sample too long, which a minimum ignores.

| `tidewell` on the same machines | Before, s | After, s |
|---|---|---|
| 4 × 8 | 360.4, 350.2 | 295.8 |
| 32 × 8 | 152.2 | 141.8 |

The runs did not alternate. The second row may overstate the gain: that run of the old build was slow in its first 15 s, and as quick as the new one after that. Those machines are mostly
idle, so a thread seldom loses its core.

## What else was tried

The same logs showed round trips of 10 to 50 ms on a pair that also carried a checkpoint's copy, so the queue was in the network, where priorities do not reach.
A *window* limited each lane's unacknowledged bytes, as the kernel counts them.

| Job | Machines × cores | As it is, s | Windows of 192 KiB, s | Reno for BBR, s |
|---|---|---|---|---|
| 65,536 unknowns, no checkpoints | 4 × 8 | 5.32, 5.17, 5.44 | 5.54, 5.78, 5.49 | 5.25, 5.25, 5.54 |
| `medium`, no checkpoints | 4 × 8 | 24.2, 24.3 | 24.8, 24.1 | |
| `medium` | 32 × 8 | 14.24 | 14.28 | 14.27 |
| `tidewell`, with windows of 192 and 256 KiB, and 256 on the copies | 4 × 8 | 295.8 | 327.3 | |

In the last run the machines were 12% slower inside tasks, so it is a tie. Windows halved those round trips, and nearly halved the copies' rate. They were not kept.

On few machines bytes cost more than waiting does: in the simulator, at 131,072 unknowns on 4 × 8, free bytes take 12.6 s to 10.9. Keeping a strip of L and of W on one
machine should have saved many. The best of 27 such placements took 12.7 s, and the one that moved least, 4.1 GB against 5.4, took 14.4. A count by producer and
reader found no large share to remove: dense leaves are 30% of the bytes, and thin matrices near the diagonal most of the rest.

## Wrong guesses

- That BBR paced an idle connection too slowly. Its rate was over 140 MB/s in 98% of the samples.
- That lost packets stalled the chain. There were about 140 timeouts in 445 s on four machines, and most were undone as spurious.

## What is left

On 32 machines `tidewell` still takes 4.3 ms a pivot, and `medium` 3.5, where the simulator gives 3.2 for each. Both finish 0.55 million of the runtime's tasks a second, which may be chance or may be one agent's
limit on the machine that has the pivot. Writing to sockets outside the agent's lock would tell.
