# The cost of a task inside one machine

## The problem

On a quiet 32-core machine `medium` took 1.10 × its bound and `tidewell` 1.14, against a target of 1.05. `empty` took half as long
again as oneTBB's. Profiles were taken with `perf record -e cpu-clock`, since these virtual machines have no counters, and on a
loaded machine. They showed three different costs:

- **In the main job, cache misses that wait for one another.** Starting a task went from its record to each input's cell, its
  parcel, the count of its block and its data. Each step was 0.2 to 0.4% of the job, which is 300 ns or more a task.
- **In tiny tasks, atomic updates.** One takes 8.5 ns here even when nobody contends. An inner call of fib made 17.
- **With several nodes, page faults.** Shared memory had 4 KiB pages, and each node faulted on each page for itself. In a test
  program a second process took 0.13 s to touch 256 MiB that the first had filled, and 0.002 s with huge pages.

## What changed

| Change | What it avoids |
|---|---|
| A waiter remembers where its value is likely to be. A worker prefetches cells, parcels and arguments together. | Three steps of the chain of misses |
| What a plain task takes by const reference borrows the parcel's references. | Two contended updates for each buffer and future |
| The most urgent task that a finished one makes ready, its *successor*, skips the queue. | A push and a pop, and the theft of a chain's next link |
| A forwarding task that is known to take under 1 µs keeps up to four spawns, and takes them with one update. | With the row above and a moved result, 7 of fib's 17 updates |
| A queue is an array, whose head shares one cache line with its lock. | Writes to neighbouring tasks, and a thief's walk along a list under the lock |
| A free block names the one four places on. A thread's spare batches are shared between sizes. | A miss for each allocation of what another core freed |
| The task's path is compiled as one unit and flattened. | Calls |
| The thread that touches memory ahead asks for huge pages with `MADV_COLLAPSE`, which needs Linux 6.1 and no setting. | Each node's faults |
| A task placed on a machine or tile starts at the core that made it ready. | A push into another node's queue |
| A busy worker surveys eight queues, and less often where there are more workers. | About 1 µs a task |
| A lone machine waits four times as long between checkpoints. | `medium` took 24.12 s with 22 checkpoints and 23.74 s with none, one run each |

The changes were measured in two groups, not one by one. Within each group the commits alternated on a quiet machine, three runs
each, on 16 cores. The two sittings had different machines. Figures are median (worst).

| `troth-bench` | Shape | Before | First group | First group again | Both groups |
|---|---|---|---|---|---|
| `empty`, ns | 1 × 16 | 175 (180) | 153 (166) | 173 (176) | 143 (143) |
| `coroutine`, ns | 8 × 2 | 611 (625) | 332 (378) | 359 (391) | 316 (324) |
| `forward`, ns | 1 × 16 | 107 (120) | 71 (74) | 69 (71) | 74 (79) |
| `fan-in`, ns | 1 × 16 | 847 (850) | 648 (680) | 652 (706) | 393 (397) |
| `spawn-loop`, ns | 1 × 16 | 432 (445) | 417 (523) | 376 (650) | 352 (384) |
| `spawn-loop`, ns: worse in the second | 8 × 2 | 583 (586) | 361 (407) | 369 (412) | 446 (581) |
| `long-chain`, ns | 1 × 16 | 287 (310) | 194 (234) | 199 (249) | 213 (233) |
| `wait-local`, ns | 1 × 16 | 372 (374) | 358 (406) | 406 (437) | 346 (409) |
| `wait-local`, ns | 8 × 2 | 353 (401) | 316 (350) | 340 (344) | 269 (284) |
| `wait-remote`, ns | 8 × 2 | 2,048 (2,432) | 1,672 (1,903) | 1,915 (1,963) | 1,637 (1,719) |
| `hop`, µs | 8 × 2 | 1.17 (1.29) | 0.83 (1.02) | 0.92 (1.00) | 0.80 (0.83) |
| `wake-p99`, µs | 8 × 2 | 13.8 (17.3) | 2.5 (4.7) | 3.8 (4.1) | 1.6 (2.7) |
| `metg`, µs | 8 × 2 | 5.5 (6.6) | 4.3 (4.4) | 4.9 (5.4) | 4.3 (4.3) |
| `tiled-lu`, % | 8 × 2 | 90.3 (90.3) | 93.0 (92.5) | 93.0 (92.6) | 93.7 (93.6) |

`metg`, `fan-in` and `wake-p99` had got worse since the baseline. The cause was not isolated, though for `wake-p99` page faults
are the likely one. [The comparison with the baseline](../main-job/earlier-figures.md#020-against-the-baseline) now has all three ahead.

## What failed

- **The main job hardly moved.** With 32 workers, the runtime's and the program's own functions fell from 5.9% of `medium`'s
  samples to about 5%. Beside the baseline it took 24.9, 24.3 and 23.8 s against 25.4, 24.8 and 24.0 s. A prefetch is not free here. The samples moved onto the prefetch
  instructions, probably because each first has to walk two levels of page tables.
- **Prefetching inputs' data.** Reading takes 3.1 to 4.6% of the samples where its steps account for 2.1%. Two lines of every page left
  it at 3.1%. Prefetching everything took it from 4.6 to 4.4%, and added 1.1% to the worker. Only each input's first 512 bytes are fetched.
- **Prefetching a fixed number of lines** also fetches the next object, which another core may be using. Most prefetches now know
  their size. That was reasoned and not measured alone.
- **Borrowing missed `mutable` members.** A future moved out of one took the parcel's reference with it. A test now covers it.
- **Huge pages for large vectors** as they are decoded took a pass of 256 MiB from 488 to 333 ms, and did nothing at 16 MiB (5.5 and 6.3 ms),
  one run each on a loaded machine. The rest is the program's own `malloc` and two copies. A `buffer` takes 12 ms.

Not built, by reasoning: a queue whose owner takes no lock, which would save about 5 ns a task, and moving the futures inside
an rvalue argument, which would change what `spawn<f>(std::move(x), x.part)` does.

## What is left, and what to try

None of these ideas was built.

**`tidewell` on one node** took 1.105 × its bound of 7,763 core-seconds, and misses 1.05:

| Part | Share of the bound | How it is known |
|---|---|---|
| User time beyond the bound | 7.5% | The job's CPU time, less the machine's system time |
| System time | 2.5% | `/proc/stat`. It was 1.0% in the next run, on 32 nodes, whose user time was the same. So most is probably the virtual machine's first touch of 25 GB of heap and of the checkpoints' page cache. |
| Idle | 0.5% | Wall time less CPU time. Most is the clustering of the points, which is one task. |

`medium`'s profile divides the user time. Waiting for inputs' data is 1 to 1.7%, writing outputs 0.4%, and starting, spawning and
setting 1.4%. Freeing and counting references take 0.4%, the heap and `malloc` about 1%, and queues 0.3%. The rest is the recursion
and the checkpoints. No line outside the kernels has more than 0.13%. The step loop by itself runs as fast on 32 cores as on one.

The memory that a task touches is cold, because tasks are spawned long before they run and values are read by other cores. To try: put a task
and its arguments in one allocation; prefer, among tasks of nearly equal priority, those whose inputs this core wrote; give
a const vector of inputs no `malloc`; write checkpoints past the page cache on a lone machine.

**`empty`** is 1.2 × oneTBB's, from 1.5 ×. Ten atomic updates for three tasks are a fifth of it, and the rest is flat. A cell whose producer and only
reader are both still kept back needs no compare-and-swap, which would remove two.

**`wait-remote`** is about twelve transfers of a cache line, of 2 to 6% each: the cell, the waiter, the task and the queue go to the setter's core
and come back, and the value and the origin follow. A list of woken waiters for each worker, which the setter pushes on without touching
the task or the queue, would remove about four. By that count it would still take over 1 µs.

**`metg`** is the same transfers, one after another, for three readers of each value. It was not profiled, because it needs a quiet machine.

**`tiled-lu`** could reach 98.9% with free tasks, by a simulation of its priorities. oneTBB reaches 95.7% with its graph built beforehand, and
Troth's time includes spawning. The runtime's largest part is waking the 47 readers of a panel's tile, one miss each, at about 1%.

## Under Clang

An empty task went from 157 to 225 ns between 0.2.0 and the first build with Clang 16. The new work for each task was suspected, and a little of it was real: reading the
floating-point mode took 30 cycles. Loading it unconditionally takes none that can be measured, so only the x87 flags are still read (15 cycles).

Most was the compiler. GCC's `flatten` inlines all the way down and Clang's one call deep, so a profile showed even the allocator's fast path as a call.
These are the least and the median ns a task in seven alternating runs of `fib(31)` on one worker of a busy machine:

| `-inline-threshold` for the task's path | 250, the default | 1,000 | **3,000** | 10,000 |
|---|---|---|---|---|
| ns a task | 132, 161 | 106, 144 | 98, 115 | 93, 116 |
| kB of code | 186 | 244 | 338 | 442 |

With that, `troth-bench empty` on one worker of a quiet machine took 138 ns, against 105 for 0.2.0 under GCC (medians of three). A profile then showed 5% in stalls from Clang's copying
of `spawn`'s arguments, which are now taken by reference, and 4% in reading the x87 flags.

## Why `empty` stays above oneTBB's

The aim is 0.7 of oneTBB's time, which is 0.58 of 4e8ca06's. It is **missed**: on 1 × 16, nine runs in turn had medians of 178 ns against 171 for 4e8ca06.
In turn with oneTBB on a quiet host, 9e53c13b took 157, 147 and 167 ns on 8 cores against its 112, 106 and 122, which is 1.4 times. On 16 it took 254, 196 and 192 against 154, 131 and 149.
On another such host, ec9ac9c4 took 197, 183 and 215 on 16 cores, and 4e8ca06 took 185, 197 and 199.

**Roofline.** Under Callgrind a task is about 1,600 instructions, and the quickest runs take 90 ns, so the core already retires four or five in a cycle. The aim needs about 900.
oneTBB's task has no name, no encoded arguments, no promise and nothing for a checkpoint.

| Profile | Spawn | Start | Finish and free | The program's code and codec | Forward | Parcels | Queue | Wait |
|---|---|---|---|---|---|---|---|---|
| Instructions a task | 340 | 320 | 265 | 250 | 150 | 110, from 195 | 85 | 45 |

By time, atomic updates are 15% and the floating-point mode 10%. Three things were kept: a path for small parcels; inlining `make_child`, which leaves tables and dropped work costing about 25 instructions, not 55; and aligning one store,
which had 5% of one profile, probably for crossing a page. Together they took 191 ns (181 to 232) against 205 (202 to 239), in six runs.

The same runs tried leaving parts out, to bound what any design for them could gain. They are in `experiments/empty-task.patch`, and all but the first break a guarantee.

| Without | Median, ns | Range |
|---|---|---|
| The setter's exchange, when the only other reference is the waiter's | 201 | 164 to 215 |
| The look for traps in each call | 199 | 181 to 211 |
| Any care for the floating-point mode | 197 | 178 to 222 |
| Bookmarks | 189 | 164 to 206 |
| All of these | 183 | 158 to 195 |

So no trimming reaches the aim. It needs a child that runs inside its spawn, with no record, parcel or cell until a thief or a cut asks for one. That was not built: a parent that goes on after its spawn could not be stolen without a stack of its own.
