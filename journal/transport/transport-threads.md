# Many threads on one transport

**Problem.** One thread at a time did all of a machine's traffic. On a fast network the real solver kept it busy 85% of the time, and encryption
would have more than halved what it could carry. A prototype had already found that dedicated pollers cost twice the CPU, that io_uring gained nothing, and that the
connection is the unit of parallelism.

**Design.** Posting, sending and applying are three steps with no lock in common; see [the transport's page](../../docs/internals/transport.md#threads).

| Choice | Why, and what was passed over |
|---|---|
| A ring for each thread, which any thread may empty | With a private buffer, a worker in a long task would keep its chains. With a list for each peer, every post would touch a shared line. |
| One batch for each flush and lane, pushed on the lane's list | It costs two allocations beside a system call of 5 µs, and a thread that loses the try-lock needs no second path. |
| Level-triggered epoll | A reader that loses the try-lock needs no flag, since the socket is reported again. But it can spin beside a holder that has no core, so it yields after four fruitless polls. |
| A chain is applied when its payload is all there | The agent then keeps no state between frames, and the simulator calls the same three functions. |
| A lane is chosen when a chain is flushed | Before, chains waited in one queue for either lane, which would need a lock for each peer. The cautious pace of [long paths](transport-lanes.md) is kept. |

With 16 threads at each end and values of 32 KiB, one connection carried 1.6 to 1.8 GB/s and sixteen carried 11.5 to 12.7.

**What went wrong.** A credit claim asks to go behind the sets that it stands for. With several lanes it passed them on an idle one, and a receiver
with a budget of 64 MiB reached 128 MB resident. Such a chain now takes the lane with the longest backlog; ten runs then gave 65 to 70 MB.

## Which chains wait for company

A busy machine held every chain for up to 1 ms, and the pivots' machine is busy just when the next pivot waits for it. The obvious cure, never to wait, was worse.
These are simulated seconds of the H-LU, one seed each unless a range is given, from before the simulator ran the real idle policy.

| Cluster; unknowns | All wait | None waits | Only those more urgent than every ready task go at once |
|---|---|---|---|
| `virtual`, 32 × 8; 65,536 | 3.14 | 3.15 | 3.08 |
| `noisy`, 32 × 8; 65,536 | 3.61 | 3.56 | 3.39 |
| `virtual`, 32 × 8; 32,768 | 1.51 | 1.53 | 1.52 |
| `noisy`, 8 × 8; 16,384; three seeds | 1.09 to 1.18 | 1.16 to 1.19 | 1.09 to 1.19 |
| `virtual`, 4 × 4; 16,384 | 2.96 | 3.23 | 2.98 |
| `virtual`, 16 × 1, 160 µs a packet; 16,384 | 8.27 | 11.77 | 8.47 |

The last column was chosen. It sends 1 to 11% more packets, where never waiting sends 14 to 140% more. Its gain is no larger than the spread between seeds, and it has not been measured
by itself on real machines. The other two columns are one condition in `Outlet::paced`.

## A backlog

Unsent chains were outside the budget. Charging them alone turns a slow peer into a failed job: a loop of small remote spawns over a link of 10 MB/s
ran out of a budget of 24 MiB. So the spawner waits. That cannot deadlock, since a peer always reads and the progress thread always drives.

## The idle policy in the simulator

The simulator had its own worker loop, without the flags that decide who watches the network. It now runs `WorkerPool`. A spinning worker would cost a step for each look,
so it dozes until a task, input or deadline comes. Faults are timed in steps, which dozes are not counted in. `sim_test` takes up to twice as long.

Two old tests then failed, each for a real fault. Tiny ranked tasks were stolen one at a time by a thief that backs off, so a flat graph took 1.56 times as long on eight machines
as on one. And a worker that kept house between tasks offered its own next task, so a serial loop wandered among the machines.
