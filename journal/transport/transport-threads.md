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

## Who sends and polls, in 0.4.0

| Part | Whose | How it is shared |
|---|---|---|
| `Port` | Each thread of each node | A ring in the domain's shared memory. Posting takes no lock and no system call. A full ring spills into the heap. |
| `Driver` | Each thread of the first node | Flushes ports into lanes, polls, and returns completions. It has its own agent and buffers. |
| Lane | A connection to one peer | A try-lock. The winner seals, writes, reads and applies. A loser leaves its chains for the holder, and never waits. |
| Switchboard | The domain | Dials, accepts and counts silence, under a try-lock of its own. The only data that it moves is of others' detours. |

A thread that loses its core delays only the lane that it holds. Answers leave before the poller handles its completions, unless its port is held.

| A worker that | Does this |
|---|---|
| Runs tasks that average under 8 µs | *Holds* its port for up to 250 µs, so that its chains share packets. The hold ends with 48 KiB of posts, a payload over 1 KiB, or a chain without patience that is more urgent than the task. On a fast network it also ends once half of the work in hand is done. |
| Is about to run any other task, or has run out | Sends its chains first. One of another node rings the progress thread, before a task of 25 µs. |
| Sets or spawns in a task that takes over 25 µs for each worker of its node | On a fast network, sends at once. A loop spends a sixteenth of its time on that. |
| Leaves for a task of 100 µs, while the idle ones cannot poll | Has the progress thread watch the sockets |
| Is between tasks | Takes turns with the others to poll, every 25 µs. One whose last poll brought something polls again. |
| Is idle | Polls and flushes for the whole domain if it is the *lookout*. Another takes over once the lookout has not polled for 10 µs. |
| Stays idle, on a fast network | Sleeps after 0.5 ms. One watches on for 5 ms. |
| Stays idle, with round trips over 300 µs | Sleeps after 20 µs. |
| Is in a *round* | Neither sends nor spins. A domain has [rounds](../placement/rounds.md) while it gets over 128 small notices in such a round trip, if the program gives no priorities. It reads all that has come, and sends the replies when the workers that this woke sleep again, or after half a round trip. |
| Is idle on a host with more workers than cores, or [beside a program](../tasks/beside-another-program.md) that takes a third of its core | Sleeps at once |

Small chains of one priority and one flush are joined, up to 4 KiB, and from there on are queued and copied as one.

A peer starts with one lane, which batches best. It gets more while they are all behind, unless half of the allowed connections are in use.
A chain is never split between lanes.

| Least round trip | Most lanes | A chain takes |
|---|---|---|
| Up to 300 µs | One for each worker, up to 16 | The first lane that is free and has under 128 KiB to write |
| Longer | One for each worker, up to 4 | The main lane if it has 1 KiB or less, is among the first 256 KiB of a burst, or is urgent and would leave that lane in half a round trip. Otherwise the first other lane that has nothing less urgent and under a quarter of a round trip to go, or else the one that will be clear first. Those times follow the rate that the kernel has measured. A lasting flow keeps off the main lane. |
