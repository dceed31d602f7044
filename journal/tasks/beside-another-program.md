# Spinning beside another program

**Problem.** A chain of 6,000 remote waits, on two machines of one core each, took 3 to 7 times as long beside a busy loop on each core as it did with workers that sleep at once.
A spinner yielded every 30 µs. Each yield could hand the loop a time slice of 3 to 4 ms, and meanwhile nobody read the sockets. The kernel lets a thread that wakes go first, but a spinner never wakes.

| Option | What came of it |
|---|---|
| Never yield | Not built. The kernel wakes threads on their waker's core, and [they would wait for a whole slice](workers-on-one-core.md). An equal rival would still have half of the time, in slices. |
| Sleep after any long yield | Not built. A program at `nice 19` gets a slice from a yield and from nothing else, so beside it spinning on is best. |
| Count long gaps in the spin | Not built. A gap usually ends with a task, so the spin has no next turn in which to see it. Handling a large value looks the same. |
| Read the thread's wait for a core in `/proc` | Not built. It is exact, but needs a descriptor for each worker. |
| After a long yield, do without for 32 times as long | **Failed.** The kernel may put the workers of two stand-ins on one core. Once one stopped yielding, the other's yields were long, so it stopped too, and each step cost a time slice. A stencil of 0.35 s took 4.9 s in some runs. |
| **Sleep at once while `getrusage` shows that the thread was preempted, never slept, and had under two thirds of its core, period after period of 16 ms.** | 0.39 to 0.51 s in five runs, against 0.40 to 0.54 for workers that always sleep |

The first version slept for 250 ms each time. `perf record -e sched:sched_switch` then showed workers sleeping at every step of a stencil, long after its start.
Their rival had been the node's own thread that prepares fresh pages, for 60 ms. A rest that began at 16 ms and doubled still cost a job's first moments, in three turns on 4 × 1:

| `hop`, µs | Alone | Beside a busy loop on each core |
|---|---|---|
| Always spinning | 15 to 30, and 16 as the median | 685 to 710 |
| Resting after a period with under two thirds of the core | 17 to 26, and 22 | 66 to 151 |
| The same with under one third | 19 to 39, and 21 | 150 to 517 |

So a rival must now last for four periods. The rest then begins at 128 ms, and doubles up to 500 for as long as the rival is still there.

A task that sleeps makes its period count for nothing, so a program that waits for files goes on spinning.
