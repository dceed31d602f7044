# The figures before the last ones for 0.4.0

This is the manual's page as it stood at 87f67bf6, with its targets. Most of it was measured for 6777516b.

Every figure here is measured. Jobs on a cluster had checkpoints and encryption on, and `troth-hlu` always gave the right digest. A list of numbers is every run. A target that is not met is marked **missed**.
[Scaling](../../docs/cluster/scaling.md) has the run of many systems on 500 machines, and [the journal](earlier-figures.md) the figures of earlier versions.

A run's *bound* is its kernels' work divided by its cores, or its critical path if that is longer. It comes from [`troth-hlu-check`](../../apps/hlu/README.md#shape), and leaves out memory, the network and the runtime.
A shape such as 8 × 4 is machines or nodes, times the workers of each.

| Hardware | |
|---|---|
| Real machines | Virtual, with AMD EPYC cores that differ in speed by up to 40%. Their traffic goes through tunnels that use their own cores. A round trip usually takes 2 to 4 ms, and a connection carries about 200 MB/s within a zone and 60 between zones. **Sets differ by half and drift within minutes,** so compare only figures of one row. |
| One host | A virtual machine with 32 AMD EPYC cores and 125 GiB, running Debian 12, and quiet unless a row says otherwise. Its speed drifts by 20% or more for tiny tasks. |

## The main job

On 32 real machines of 8 cores. The programs of a row took turns on one set. Keepers were started with `troth keeper --join`, and jobs with:

```sh
troth submit --dir DIR -- troth-hlu --profile PROFILE --seed SEED
```

| Job | Troth | Beside it | Ratio | Target |
|---|---|---|---|---|
| `tidewell`, seconds | 120.2, 134.2, 117.6 | Commit 4e8ca06: 184.4, 171.8, 179.6 | 0.65, 0.78, 0.65 | 0.6, **missed** |
| Its CPU seconds | 10,491, 10,581, 10,535 | 11,110, 11,011, 11,140 | 0.95 | |
| `medium`, seconds | 15.0, 17.5, 16.1 | StarPU-MPI 1.4, with its best known settings: 24.7, 33.6, 31.7 | 0.51, by medians | 0.5, **missed** |
| | | A tight executor on plain threads and sockets: 11.7, 12.4, 12.1 | 1.34 | 1.0, **missed** |

All ran on one set, with seed 77003. Every digest of Troth's and StarPU's is the checker's, and no job restarted. These virtual machines share their hosts, so times vary from set to set.

Both peers know the whole graph beforehand, encrypt nothing and survive no fault.

`tidewell` takes 4.2 to 4.8 times its bound, which is 27.8 s at 1.13 ns a kernel step. It moves 240 GB, which is 30 s at 250 MB/s a machine, and peaks at 56 GB over all machines.

The job waits for the network, not for cores. In a traced run of a quarter of the size, the last chain spent 59% in flights, 15% running, 11% queued and at least 5% on values that were
fetched late. The journal has [that trace](../placement/late-fetches-and-queues.md) and [what was tried](side-chains.md), and [debugging](../../docs/programs/debugging.md) says how to trace a job of your own.

### How many cores it can use

Each pivot needs the one before. `tidewell` has [7,555 s of work](../../apps/hlu/README.md#shape) at 1.20 ns a step, and its longest chain of tasks takes 23.6 s, so no more than
320 cores are busy on average. Beyond that, only the delay of each link in the chain counts. `troth wait --json` gives any job's
`work_seconds`, `path_seconds` and `parallelism`. More machines gain nothing and move more bytes, so give one
system a few large ones with `troth submit --machines`. Other jobs then run beside it.

Machines of one core are the worst shape for one system, because its packets cost more than its tasks. These are [real ones](../../docs/cluster/scaling.md):

| System | Machines | Seconds, each run | Version 0.2.0, in turn | Ratio | Target |
|---|---|---|---|---|---|
| 65,536 unknowns | 128 | 23.3, 22.0, 27.0 | 33.5, 26.6, 36.5 | 0.70, 0.83, 0.74 | 0.8 |
| `medium` | 128; 500 | 105; 83 | | | |

At that pace `tidewell` would take 660 to 840 s, so the target of 600 s on 256 such machines is **missed**.

## One host

Each is of `troth run --json` at commit ec9ac9c4 or later. The [benchmarks](../../bench/README.md#small-benchmarks) take `--nodes` and `--transport`, and the H-LU `--machines M --nodes 1`, with seed 27183.

| Job | Shape | Figure | Beside it, in turn | Target |
|---|---|---|---|---|
| `medium`, whose bound is 22.3 s | 1 × 32 | 24.54, 24.39, 24.45 s | Commit 4e8ca06: 24.47, 24.65, 24.75 | 1.06 × the bound, **missed** |
| | 8 × 4 | 30.80, 30.45, 31.18 s | Commit 4e8ca06: 32.88, 32.10, 32.76 | 1.18 × the bound, **missed** |
| `empty` | 1 × 8 | 157, 147, 167 ns of CPU | oneTBB: 112, 106, 122 | 0.7 × that, **missed** |
| | 1 × 16 | 197, 183, 215 ns of CPU | Commit 4e8ca06: 185, 197, 199 | |
| `wait-remote` | 8 × 2, TCP | 3.32, 3.69, 3.43 µs of CPU | | 2, **missed** |
| | 8 × 2, shared memory | 1.15 µs, the median of nine from 1.12 to 1.26 | | 0.6, **missed** |
| `stream`, with OpenSSL 3.0 | 4 × 2, TCP | 4.8, 5.3, 5.3 GB/s | Unencrypted MPI: 7.7, 11.1, 7.0 | 0.6 × that, **missed** in one of three |

On 8 real machines of 8 cores, `wait-remote` took 7.8, 8.7 µs, in turn with 21.7, 21.7 for commit 4e8ca06. The target of 4 µs is **missed**.
The journal has the profiles of [the H-LU](cost-of-eight-machines.md), [a task](../tasks/task-path.md) and [a wait](../promises/remote-wait.md).

Nodes that share memory get huge pages on Linux 6.1 or later, with no setting. On an older kernel, prefer one node with many workers.

### How short a task may be

METG(50%) is the time for each task and core at which a stencil, one column for each of four cores, is half efficient. Commit 11f3bfab took turns with the others on a host that was not quiet. Figures are µs: the median, and the range.

| | Troth | Beside it | Target |
|---|---|---|---|
| `task-bench-metg --placed`, 4 × 1 over TCP | 116; 84 to 228. Commit c341a142 on a quiet host: 73; 61 to 83 | Open MPI, unencrypted: 91; 51 to 112 | 60, **missed** |
| `task-bench-metg`, 1 × 4 | 8.5; 8.3 to 9.8 | oneTBB's flow graph: 18; 14 to 20 | |
| `metg`, which counts only the kernel, 4 × 1 | 60; 45 to 65 | Open MPI: 33; 29 to 34 | |
| `metg`, 1 × 4 | 3.8; 2.8 to 4.0 | oneTBB: 3.8; 3.4 to 3.9 | |

In the same runs a remote wait on 4 × 1 cost 2.8 to 4.9 µs of CPU, when many shared packets. **A lone wait's delay is longer:** `wake-median` was 10 to 18 µs, and `hop` 17 to 26, against MPI's 12 to 14.
[The journal](../promises/quick-network.md#where-a-steps-time-goes) says where that goes. `bench/compare` runs the peers' `metg` and `hop`; their Task Bench is not in this repository.

### Hot values

One value of 256 KiB goes to 8,000 readers on 1,500 nodes, [down a tree](../../docs/internals/architecture.md#hot-values).

| Command | ms | Target |
|---|---|---|
| `build/bench/broadcast-bench 1500 262144 3`, a plain broadcast | 20 | |
| `troth run --nodes 1500 --workers 1 --transport tcp --json -- troth-bench hot` | 69, 58, 72 | 3 × that, **missed** |
| The same with `--mode after` | 256, 205, 144 | The same, **missed** |

No domain should send over 16 copies, or serve over 128 operations. The home served 24 operations, and once 68.

### Loops and sharing

These ran on 8 cores, but the first three and the last two on 4 busy ones. [The journal](../placement/loops-that-come-again.md#the-plain-things-measured-again) has more sizes. The first loop of each kind takes 2 to 3 ms more.

| What | Figure | Target |
|---|---|---|
| `parallel_for` of 10^7 doubles | 22, 16, 21 ms | |
| `parallel_reduce` of 10^8 terms | 28, 27, 24 ms | Twice the time of plain threads, which took 29 to 47 |
| `parallel_reduce` of 10^4 terms | 41, 31, 41 µs | 50 |
| A histogram of 10^6 terms, each of 256 bins ÷ a plain loop | 4.8, 5.5, 3.9 | 2, **missed** |
| `spawn-loop` on 4 × 2 | 0.29, 0.28, 0.33 µs a task | 0.5 |
| A million tasks that are placed on 4 × 2, with their gather | 0.51, 0.67, 0.62 µs a task | 0.5, **missed** |
| A `memo` of 14,669 states | 1.9 tasks a state | 3 |
| `first_of` 64 trials on 4 × 1 ÷ three in turn | 1.3, 1.3, 1.0 | 3 |

## Without hints

The target for [these programs](../../bench/README.md#irregular-programs) is 1.4 times their bound, and **all miss it**; [the journal](../placement/loops-that-come-again.md#why-they-still-miss) says why. The figures are medians of three runs of
`troth run --machines 4 --nodes 1 --workers 2 -- troth-bench NAME --work 20`, on 8 cores of a quiet AMD EPYC host.

| Kind | Times the bound |
|---|---|
| A large state is copied each round | `descent` 2.1, `outbreak` 2.3 |
| Tasks of a few microseconds read each other | `circuit` 2.1, `overlay` 2.7 |
| Many large inputs | `patches` 1.7, `ledgers` 2.1 |

| Job on 32 × 8 real machines | Figure | Target |
|---|---|---|
| `troth-hlu --unknowns 131072 --no-hints` | 19.1 and 17.9 s, with 30 GB moved, against 8.1 s and 12 GB with hints: 2.3 times on a quiet set, and 2.2 on [a noisier one](../placement/the-unhinted-chain.md#on-32--8) | 1.5, **missed** |

That entry also has the large programs, which gain 9 at most over one machine. These are medians on [another set](../placement/idle-beside-queued-work.md#on-32-real-machines-of-8-cores):

| `troth-bench` | Figure | Target |
|---|---|---|
| `tree-search --seconds 4` | 75% of the nominal work, where the machines by themselves reach 87% | 90%, **missed** |
| `uts --tree T3L` | 1.4 s, which is 6 times as quick as one machine | 3 times |

## The cost of faults

One machine of 32 was destroyed 57 s into `tidewell`, in one run, which took 136.7 s. That is 16 s over the median of three calm runs, which themselves span 17 s. The target of 5 s is **missed**.
The machine was given up 1.7 s after its last word, and every node ran again 0.9 s later. 7.4 million tasks were repeated.

With ten of 32 cut off 10 s apart, `tidewell` took 216 s against 142 when calm, in [one run](../recovery/repairs-on-real-machines.md#tidewell), and every attempt saved new work. The target of 1.35 times is **missed**.

These are of stand-in machines on one host. The journal has the methods, for [one H-LU](../recovery/cost-of-a-loss.md), [groups and crowds](../scale/large-crews.md) and [giving way](../testing/fault-campaigns.md#every-feature-at-once).

| Case | Figure | Target |
|---|---|---|
| One H-LU on ten machines that share five busy cores, with one killed every 10 s; or silent | 1.36; 1.57 times its time with no fault | 1.15; 1.35, **missed** |
| Ten systems as groups, on a core each, with a machine killed every 5 s | 2.10, 1.99, 2.03 times | 1.3, **missed** |
| The same, silent | 1.93, 2.51, 2.58 times | 1.3, **missed** |
| Six systems, with one machine at a tenth of its speed | 1.43, 1.42, 1.41 times | 1.5 |
| A silent machine is given up, among 500 or 1,000 | 2.4 to 2.8 s | 3 |
| The same among 2,000 that a script plays | 3.23, 3.09 s | 3, **missed** |
| The coordinator, with 2,000 jobs on those, on four busy cores | 0.67 cores | 0.5, **missed** |
| A 33rd machine is in use, with all on four busy cores | 11.1 s | 10, **missed** |
| `scontrol requeue` of a half-done `medium` | At least 83 of 2.5 million tasks run again | None, **missed** |

## Data beyond the budget

On one host, whose page cache could hold the [evicted](../../docs/programs/memory.md#beyond-the-budget) files. No slower disk has been timed.

| Job | Seconds | With room | Target |
|---|---|---|---|
| `troth-bem --seafloor 131072` on two machines with `--memory 176M`, and 4 cores in all, in 0.3.0 | 8.12, 8.22, 8.64 | 4.85, 4.48, 4.79 | 2 × that |
| `troth-hlu --unknowns 1048576` on 1 × 32, in [half of its memory](../memory/eviction-speed.md) | 175 | 133 | 1.25 × that, **missed** |

## The solver

| On one host | Figure | Beside it | Target |
|---|---|---|---|
| `troth-bem --seafloor 131072` on 8 × 1, in 0.3.0, which [checked fewer entries](../bugs/solver-sampled-residuals.md) | 4.81, 4.26, 4.36 s | On 1 × 8: 2.13, 1.73, 1.90 | 1.5 × that, **missed** |
| [Factoring and a first solve](../solver/further-solves.md), of 100,000 points on one busy core | 13.9 s | hmat-oss: 48 | |
| One more solve | 0.31 s | hmat-oss: 0.13 | 3 × that |
| A whole solve from NumPy, by `bench/further_solves.py 4096 200 3` | Medians of 37 to 59 ms | | 50 ms beyond the solve |
| A message in and a file out, by `bench/messages.py --machines 3` | Medians of 56.2, 49.0, 44.0 ms | | |

The rows with hmat-oss are single runs, which did not take turns. The solver has run on real machines only in [an earlier version](earlier-figures.md#the-solver-e7665cb).

