# The last figures on one host

Commits 4f780a33 and 62012883 ("now") each took three turns with 6777516b, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Every turn is listed.
Answers were checked, except that the job which holds 500 MiB never ends, and those of `bench/more_machines.py` were only compared among shapes.
The seeds were new: 60913 for the H-LU, 52711 for `troth-bench`, and 4177 for the choice of victims. The cases of thin links, a slow machine, UTS, the wide stencil and survey lines have fixed inputs, which were known while tuning.
**The third turn was mostly slower for both commits,** since the machine then waited for its own host. A last, quieter series repeated three rows.

## The H-LU

| `--machines M --nodes 1`, seconds | Now | 6777516b | Target |
|---|---|---|---|
| `medium` on 1 × 32; its bound is 22.3 | 24.8, 24.9, 25.3 | 25.2, 25.1, 25.5 | 1.08 times the bound; **missed,** at 1.12 |
| On 8 × 4 | 30.8, 31.8, 33.6 | 33.8, 30.7, 40.8 | 1.25; **missed,** at 1.43 |
| 65,536 unknowns on 8 × 4 | 6.05, 6.15, 6.91 | 6.15, 5.87, 9.32 | |
| The same with no hints | 6.92, 6.96, 7.60 | 6.55, 6.25, 8.58 | |

- **On 1 × 32,** `bench/time_table.py` has the cores inside tasks for 95 to 100% of each quarter of the pivots, and idle for 2% at most. The backward solve takes 0.3 s. So the rest is inside the tasks, whose memory the bound leaves out.
  That script could no longer read a trace, whose records had grown. It has no test.
- **On 8 × 4** the job uses 939 to 976 s of CPU, against 783 on one machine and 714 of kernels. So the cores are busy, with [what moving 19 GB costs](cost-of-eight-machines.md).
- **With no hints it has become 1.06 and 1.11 times slower,** in the two quiet turns. It moves 10.8 GB where it moved 9.2, and uses 202 s of CPU for 186. Which rule of placement does that was not found.

## No hints

6777516b lacks Task Bench and the large programs, so their present sources were compiled against it.

| | Now | 6777516b | Target |
|---|---|---|---|
| `task-bench-metg` on 4 × 1, µs | 133, 122, 210 | 9,187, 7,747, 8,075 | 150; **missed** in one |
| `cholesky --work 10` on 4 × 1 ÷ 1 × 4 | 1.12, 1.12, 1.14 | 1.17, 1.17, 1.20 | 1.4 |
| `radiation`, likewise | 1.15, 1.17, 1.18 | 1.23, 1.22, 1.25 | 1.4 |
| `descent --work 20` on 4 × 2 ÷ its bound | 1.87, 1.95, 2.01 | 1.96, 1.97, 2.07 | 1.4, **missed** |
| `outbreak` | 1.97, 2.17, 2.50 | 2.03, 2.11, 2.39 | **Missed** |
| `circuit` | 1.78, 2.00, 2.26 | 1.68, 1.73, 1.95 | **Missed** |
| `overlay` | 3.23, 2.98, 3.64 | 2.32, 2.45, 3.05 | **Missed** |
| `patches` | 1.38, 1.35, 1.83 | 1.29, 1.32, 1.39 | **Missed** in one |
| `ledgers` | 1.77, 1.71, 1.82 | 1.84, 1.95, 2.00 | **Missed** |
| Three machines on thin links ÷ one | 1.10, 0.91, 1.06 | 3.44, 3.54, 3.30 | 1.2 |
| With a slow fourth machine ÷ without | 1.04, 1.05, 1.06 | 2.35, 2.39, 2.13 | 1.2 |
| UTS T3L with `--chunk 100`: the gain of 4 × 1 | 3.2, 3.4, 3.3 | 1.7, 1.7, 1.8 | |
| A stencil of width 16, likewise | 2.9, 2.9, 3.1 | 1.5, 1.5, 1.3 | |

The target for numerical programs came from two that took 1.9 to 2.9 times as long, and that we do not have. 6777516b meets it with our two, so **they are an easier test.**

`descent`, `outbreak` and `ledgers` move 2.8, 1.8 and 3.3 GB, for [the same reasons as before](../placement/loops-that-come-again.md#why-they-still-miss).
**`overlay` has become 1.2 to 1.4 times slower, and `circuit` 1.06 to 1.16.** In three more turns of `overlay --work 10`, it sent 750,000 packets where 6777516b sent 310,000, for a tenth fewer operations.
Its workers spent 15.2 s on the network for 9.5, which is nearly all of its 6.3 s more CPU. The rule that [a value leaves before the next task](../promises/quick-network.md) would do that, but it was not switched off to see.

**More machines.** Ten jobs of `bench/more_machines.py` ran on 1, 2, 4 and 8 machines of 4 workers. By medians, none of the eight that take over 0.4 s was 20% slower on more machines than on one.
The two shortest **miss** that, as they did: `fib 20` goes from 122 ms to 171 at worst, and `tree_merge` from 143 to 238. Those times include the job's start on each machine.

The cost of choosing a place was **not measured again:** the profile lacked the nodes' symbols. It was [0.08 µs in the simulator](../placement/placing-by-chains.md).

## Losses, and a crowd

The first row had the host to itself. The others ran side by side, each on cores of its own, and so did the last four rows of the table above.

| | Now | 6777516b | Target |
|---|---|---|---|
| [500 MiB on each of eight](../recovery/young-cuts.md#measured), and a loss every 4 s: tasks in 32 s, of 640 | 540, 510, 518 | 62, 64, 70, and none saved | 320 |
| [One H-LU on ten](../recovery/cost-of-a-loss.md) that share five cores, with one killed every 10 s ÷ calm | 1.37, 1.23, 1.42 | 1.26, 1.27, 1.43 | 1.15, **missed** |
| The same, silent | 1.40, 1.36, 1.45 | 1.43, 1.45, 1.51 | 1.25, **missed** |
| Seconds until that silent machine is given up | 0.62, 0.63, 0.63 | 1.44, 1.53, 1.52 | |
| A job of 30 s that has a task of 15, with a kill every 10 s: seconds | 32.7, 32.9, 33.5 | Not until the kills stop | It ends |
| `measure_crowd.py 2000`: the coordinator's cores | 0.62, 0.57, 0.72 | 1.16, 1.16, 1.24 | 0.5, **missed** |
| Seconds until a silent machine among those is given up | 2.8 to 3.1 | 3.0 to 4.6 | 1.5, **missed** |

A kill adds 2.0 to 3.2 s to the H-LU, where 1.15 allows 1.3. It is noticed in 0.04 s, the restart takes 0.4 to 0.5, and the job commits 40 to 44 cuts where a calm one has 5 or 6.
That is [the old account](../recovery/cost-of-a-loss.md#where-it-goes), so **a kill costs what it did.** The coordinator makes 470 to 500 commits a second, which are [the largest part of its time](../scale/rehearsal-for-a-thousand.md#the-coordinator).

## Tasks and waits

| | Now | 6777516b | Beside it; target |
|---|---|---|---|
| `task-bench-metg --placed` on 4 × 1, µs | 107, 216, 141 | 329, 196, 247 | Open MPI: 53 to 67; 60, **missed** |
| On 1 × 4, with no hints | 5.3, 4.1, 5.6 | 4.3, 5.7, 8.4 | oneTBB's flow graph: 14 to 26 |
| `wait-remote` on 8 × 2 over TCP, µs of CPU | 4.4, 4.5, 5.4 | 3.8, 3.6, 4.3 | 2, **missed** |
| The same in a quieter series, six runs | 3.9 to 4.6 | 3.7 to 4.3 | |
| `wake-median` on 4 × 1, µs | 10, 11, 28 | 12, 9, 10 | |
| `hop` | 21, 34, 28 | 23, 14, 21 | |
| `empty` on 1 × 8, ns of CPU, each a median of three | 177, 162, 273 | 176, 157, 182 | oneTBB: 107 to 148; 0.9 times that, **missed** at 1.5 |
| The same in the quieter series | 169, 173, 174 | 151, 159, 162 | |
| `troth-bem` on survey lines ÷ even soundings, CPU | 1.7, 1.9, 1.8 | 45, 41, 32 | 3 |
| `parallel_reduce` of 10^8 products on 1 × 8, ms | 24, 22, 23 | 43, 47, 52 | Plain threads: 14 to 30 |
| Of 10^4, µs | 55, 52, 74 | 54, 54, 77 | 50, **missed** |
| 6,000 emitted files, seconds | 21.6, 21.2, 26.4 | 21.0, 21.2, 27.3 | 5, **missed** |

The placed METG's [floor is 55 to 60 µs](../promises/quick-network.md#where-a-steps-time-goes), and each size is one run of under 0.1 s, which one stall spoils. It was no better than the figure with no hints. [A wait's CPU](../promises/remote-wait.md) has no large part.

**An empty task is 1.07 to 1.12 times 6777516b's, and was not mended.** Callgrind counts 1.7% more instructions, leaving out the meter, which under it times every task: `spawn` has 2.8% more, `Worker::run` 1.9% and `submit` 6.5%.
In `perf` on a busy host, no function's share moved by a point. So we expected one new cost, and found none. The host has no counters of misses.

**An emitted file costs 8.6 calls of `fsync`,** counted by `strace` over 1,000 files. Each took 0.34 to 0.42 ms, which makes 17 to 21 s for 6,000. With all folders in memory the job takes 5.1 to 6.3 s.

## The driver

6777516b has none. `bench/calls.*` ran directly with 8 workers, and under `troth drive` on two stand-ins of 2.

| | C++ | C | Fortran | Target |
|---|---|---|---|---|
| A call and its get on this host, µs | 14, 11, 29 | 14, 14, 18 | 15, 16, 20 | 20; **missed** in one |
| On the cluster | 417, 407, 558 | 439, 434, 504 | 477, 418, 588 | 500; **missed** in the third turn |
| On four stand-ins | 589, 536, 690 | | | **Missed,** by [nine wakeups](../interfaces/driver.md#what-a-get-waits-for) |
| Thousands a second, not awaited, on this host | 530, 520, 307 | 415, 347, 279 | 307, 312, 225 | 100 |
| On the cluster | 252, 282, 227 | 207, 211, 198 | 201, 240, 221 | 100 |
| 1 GB into the cluster, GB/s | 1.00, 0.86, 0.59 | 0.87, 0.82, 0.91 | 0.86, 0.95, 0.78 | 1, **missed** |
| Out of it | 0.36, 0.35, 0.23 | 0.71, 0.66, 0.64 | 0.69, 0.82, 0.64 | 1, **missed** |

The driver peaks at 7 MB on this host, after ten thousand calls and after a million. On the cluster it has 12 and then 17, which is [its full log](../interfaces/driver.md#the-logs-bound). The first node stays at 37.

Dask 2026.8 took 10.8, 10.7 and 10.9 ms for a call, in the same turns. **Ray was not run.** By its source, version 2.54 asks clouds' metadata addresses as it starts, even with its dashboard and usage statistics off.

**An array is bound by the one thread that decrypts it.** In `perf` on a busy host, that thread took 0.92 to 0.96 s of CPU for 1 GB, and the one that encrypts 0.81. A third of it is the cipher, 0.14 s is the kernel's copies and 0.07 a copy in user space.
The rest is spread over system calls, pages and OpenSSL's work for each record of 16 KiB. On the way out, `get()` then hashes the value for 0.15 s. So no one small change was in sight: it needs several lines, or a reader of many records at once.

The C++ program ran first in each turn, and its first gigabytes were slow: 0.3 to 0.4 GB/s into a job on this host, where C had 3.2 to 5.2 just after. On four stand-ins, which came next, it got 0.66 to 0.81 out.
We guess that the virtual machine's first touch of its memory costs that. The order was not changed to check it.
