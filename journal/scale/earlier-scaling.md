# Real machines and large clusters, up to 0.2.0

These figures were measured before the transport and the promise protocol were replaced. Do not quote them for the present code.

## Across machines

The machines are virtual, with AMD EPYC cores that differ in speed by up to 40%. Their traffic goes through tunnels that use their own
cores. A round trip takes 0.3 to 2 ms at best and usually 2 to 4. A connection carries 200 to 500 MB/s within a zone, and 60 to 85 between zones.
Keepers were started with `troth keeper --join`, and jobs with:

```sh
troth submit --dir DIR -- troth-hlu --profile PROFILE --seed 1
```

| PROFILE | Machines × cores | Their mean step | Seconds | Bound | × bound | Target | Bytes moved; their time at 250 MB/s a machine |
|---|---|---|---|---|---|---|---|
| `tidewell` | 32 × 8 | 1.10 ns | 141.8 | 27.0 s | 5.3 | 3, **missed** | 232 GB; 29 s |
| `tidewell` | 4 × 8 | 0.98 ns | 295.8 | 192.6 s | 1.54 | 1.5, **missed** | 120 GB; 120 s |
| `medium` | 32 × 8 | 1.10 ns | 14.2 | 2.8 s | 5.0 | | |
| `medium` | 8 × 8 | Not measured | 23.9 | 11.0 s | 2.2 | | 15 GB; 8 s |
| `medium --no-hints` | 8 × 8 | Not measured | 40.7 | 11.0 s | 3.7 | 1.5 × the hinted time, **missed** at 1.7 | 37 GB; 19 s |

Each is one run, and sets of machines differ: on three others, slightly earlier builds took 166 to 226 s for the first row and 385 s for the second.
The last two rows are of such a build, and ran at once on different machines of one cluster. For each kernel, `tidewell` moved 6.1 kB in 0.65 socket writes on
32 machines, and 3.1 kB on four. It peaked at 53 to 54 GB on both, which counts every machine's copies.

On 32 machines its workers are idle for over three quarters of the time. In an earlier build's traced run of 153 s, without checkpoints, the last chain of tasks spent 18 s running, 37 s in queues
and 98 s waiting for values and spawns. [The journal](../placement/fetch-ahead.md#on-real-machines) has the profile and the causes that were ruled out.
[Debugging](../../docs/programs/debugging.md) says how to trace a job of your own.

## The cost of faults

On 32 machines of 8 cores, one run each. The last two rows are from a slower set.

| Job | Case | Seconds |
|---|---|---|
| `tidewell` | 33 checkpoints | 141.8 |
| | One machine destroyed after 65 s | 161.6 |
| 524,288 unknowns | `--no-checkpoints` | 45.5 |
| | With checkpoints, before [idle cores lowered their price](../../docs/internals/architecture.md) and made them about twice as frequent | 46.9 |

The loss was detected in 2.1 s, every node ran again 0.6 s later, and 2.0% of the tasks ran twice. The job took 19.8 s longer, so the target of 3 s beyond
detection is **missed**. About half of that is probably the machines' drift, since this run was 7% slower before the loss too.
[Scaling](../../docs/cluster/scaling.md) has losses in jobs of many systems.

On 4 machines each has gigabytes to copy over one connection. A commit then takes up to 80 s, and a failure would repeat as much or more.

With version 0.1.0, a power loss on all of eight machines left the five finished results intact. The running job started again from its root
and gave the right digest.

## A sweep of frequencies

With version 0.1.0, `troth-bem --seafloor 65536 --frequencies 500:6000:64` took 46.2 s on 8 machines of 4 cores, and `500:6000:8` took 33.5 s on one of them.
That is 73% efficiency, so the target of 80% is **missed**.

## Large clusters

With **2,000 nodes on 500 real machines**, Troth solves 12,000 small systems at 62 to 66% efficiency, and a lost machine adds 5 s. On 1,000 machines,
only an earlier build has run: it started jobs and survived faults, but a job of 1,000 systems did not finish in 100 s. The causes were
[found and fixed](many-systems.md) on fewer machines. Each figure here is one run unless several are given, and says which of these it comes from:

| Source | What it is |
|---|---|
| Real | Virtual machines with AMD EPYC cores that differ in speed by up to 40%. A round trip takes 2 to 4 ms, and traffic uses their cores. One set of machines can be nearly twice as slow as another. |
| Stand-ins | Up to 1,000 keepers and 2,000 nodes on one 32-core host, at load averages of 100 to 1,000. They show what works and how many bytes move, and their times say little. |
| Simulated | The real runtime on a [model](../../docs/internals/testing.md#the-simulator) of those virtual machines. It is within 25% on most of the runs that it was compared with, and up to twice too quick on others. |
| Projected | The same on an assumed network, or arithmetic. No such hardware was measured. |

![Work done against cores: one system levels off, and many do not](scaling-speed.svg)

## One system

Each pivot needs the one before. `tidewell` has 7,760 s of work, and its longest chain of tasks takes 24.2 s, so no more than
320 cores are busy on average. Beyond that, only the delay of each link in the chain counts. `troth wait --json` gives any job's
`work_seconds`, `path_seconds` and `parallelism`.

| `tidewell` on | Source | Seconds |
|---|---|---|
| One machine of 32 cores | [Real](../main-job/earlier-figures.md#the-main-job-on-one-host-020) | 268 |
| 32 machines of 8 cores, whose work is 6,910 s | [Real](../../docs/performance.md) | 142 |
| A slower set as 2,048 nodes, with one machine destroyed | Real | 267, where 32 nodes and no fault took 226 |
| 128 machines of one core, as 2,048 nodes | Real | Cancelled at 99 s with 6% of its tasks done, so about 1,600 |
| 8 to 2,000 machines of 64 cores, 100 Gbit/s Ethernet | Projected | 28 |
| The same with RDMA | Projected | 27 |

The projections multiply the chain's 24.2 s by the ratios below, which are simulated for a system a sixteenth the size:

    build/bin/troth-hlu-sim --cluster ethernet --machines M --workers 64 -- --unknowns 131072

| Machines of 64 cores | 1 | 2 | 4 | 16 | 256 | 2,000 |
|---|---|---|---|---|---|---|
| Bound, s | 3.67 | 1.84 | 1.50 | 1.50 | 1.50 | 1.50 |
| Ethernet, × bound | 1.07 | 1.15 | 1.13 | 1.14 | 1.15 | 1.15 |
| RDMA, × bound | 1.07 | 1.14 | 1.10 | 1.11 | 1.12 | 1.12 |

The target of 60 s is **missed** by a factor of 2.4 on 32 nodes, and of over 4 on 2,048. Machines of one core are the worst shape for one system, because its packets cost more than its tasks:
65,536 unknowns took 30 s on 16 of them, 25 s on 128 and 37 s on 494. One machine of 32 cores has a bound of 4 s.

The projections leave out starting the job, checkpoints and storing the result. More machines gain nothing and move more bytes, so give one
system five to eight with `troth submit --machines`. Other jobs then run beside it.

## Many systems

Give each system its own team, with `.team = troth::part(index, count)`, as `troth-hlu --systems K` does. With as many systems as
machines, each stays on one, and the network carries only checkpoint copies and stolen tasks.
A system that has not begun moves whole to an idle machine, so several small systems for each machine balance better than one large one.

| `tidewell` systems on 2,000 × 64 cores | Machines for each | Bound | Projected |
|---|---|---|---|
| 400 | 5 | 24 s | 30 s or more |
| 2,000 | 1 | 121 s | 130 to 145 s |
| 4,000 | ½ | 243 s | 260 to 290 s |

The range is that of the Ethernet rows below, and it is the same for RDMA. A system takes 25 GB at its peak, and a machine also
stores two other machines' checkpoints. Efficiency is work / (cores × seconds), at 1.233 ns a kernel step:

| Machines × cores | Source | Systems × unknowns | Efficiency |
|---|---|---|---|
| 32 × 8 | Real | 2,048 × 4,096 | 82% |
| 32 × 8, as 2,048 nodes | Real | 2,048 × 4,096 | 67% |
| 16 × 1, as 32 nodes | Real | 384 × 2,048; 16 × 16,384 | 72 to 77%; 53 to 63% |
| 128 × 1, as 256 nodes | Real | 3,072 × 2,048; 128 × 16,384 | 65% and 69%; 51% |
| 500 × 1, as 2,000 nodes | Real | 12,000 × 2,048 | 62% and 66% |
| 494 × 1, as 1,976 nodes | Real | 24,000 × 2,048; 494 × 16,384 | 66%; 34% and 48% |
| 16, 32 and 128 × 1 | Simulated | 24 of 2,048 a machine | 76%, 76%, 75% |
| 1 × 64 | Projected | 8 × 4,096 | 93% |
| 4, 16 and 64 × 64, Ethernet | Projected | 33, 132 and 525 × 4,096 | 85%, 85%, 84% |
| 4 and 16 × 64, RDMA | Projected | 33 and 132 × 4,096 | 85%, 85% |

The target of 75% is met with a core for each node, and **missed** at 2,000 nodes, which had to share cores. A lone system on one of the one-core
machines reaches only 87% on average. With one system for each machine, **the slowest machine sets the pace**: of 494, half had finished after
36 s and the last after 47.

## RDMA

The projections put RDMA only 3% ahead of TCP on a good Ethernet, because a task takes 50 to 500 µs. It is not worth building for this job.
[The transport's page](../../docs/internals/transport.md) says how chains map to a card.

## A large cluster

The coordinator has 32 children, and each relays for up to 32 more. Programs and inputs stream down a tree of fan-out 4. Machines
that start together should all be given `--machines`, which spreads their first calls over 1.2 s for 1,000.

![Seconds to start, against machines](scaling-start.svg)

| | Target, at 2,000 nodes | 128 real machines, 2,048 nodes | 500 real machines, 2,000 nodes | 1,000 real machines, 2,000 nodes, earlier build |
|---|---|---|---|---|
| Keepers started, until ready | 15 s | 2.9 s | 4.6 s | 15.5 s, **missed** |
| Submission, until every node runs: a new 6 MB program | 5 s | 0.7 to 0.9 s | 1.0 to 1.1 s | 1.2 to 2.0 s |
| The same, with the program cached | 5 s | 0.1 s | 0.2 to 0.4 s | 0.4 s |
| 256 KiB to 8,000 readers; a plain broadcast | 3 × | 42 ms; 32 | 70 ms; 39 | 83 ms; not run |
| Healthy machines evicted | None | None | None | None |

Readiness is timed from the start of the first machine's keeper. The 500 keepers' starts were not synchronised, so others may have begun up to 10 s before it.
These times leave out one write to the catalog, for which `ready` now waits.
A thousand stand-ins are now ready in 3.5 to 4.7 s, where the earlier build took 14.6 to 17.5.

With 256 nodes on the 128 machines, the hot value took 38 to 62 ms in nine runs, and 271 and 274 ms in the cluster's first two, for a reason that is not known.
Five empty jobs of `--machines 200` ran side by side on the stand-ins, in about 2 s each.

### What a machine pays

Measured on stand-ins, before an attempt's table of machines shrank to under a third. Each pair is the coordinator, and a keeper with no children.

| Machines | Idle, kB/s | Idle, % of a core | An empty job, kB | Peak resident, MB | A node in `troth-bench hot`, MB |
|---|---|---|---|---|---|
| 4 | 12; 2.9 | 1.4; 0.5 | 34; 6 | 16; 14 | 10 |
| 32 | 71; 5.9 | 6.8; 0.5 | 306; 19 | 24; 15 | 10 |
| 125 | 72; 0.7 | 5.7; 0.4 | 970; 19 | 24; 13 | 10 |
| 500 | 73; 0.7 | 5.6; 0.2 | 3,400; 61 | 28; 15 | 11 |
| 1,000 | 71; 0.7 | 5.1; 0.2 | 6,500; 116 | 37; 16 | 11, and 25 at most of three sampled |

On 494 real machines the idle coordinator took 5% of a core and sent 110 kB/s, its etcd member's traffic included, in one sample of 3 s. An empty job cost it about 1.3 MB.
It peaked at 35 MB. One other keeper took 15 MB, and its first node 11 MB when it had no work, and 406 descriptors at most.

Only the tables of machines grow. An attempt's take under 40 bytes a machine, and a relay sends them to each of its children. The aim
of 1% of a core when idle is **missed** by the coordinator, by relays with many children (2 to 5%) and by the five etcd members (2% each).

### Commands

In seconds, with the start of the `troth` process. `wait` is for an empty job, straight after `submit`.

| Machines | `status` | `submit` | `wait` | `result` | `why` | `cancel` | `logs` | `delete` | `down` |
|---|---|---|---|---|---|---|---|---|---|
| 1 stand-in | 0.04 | 0.06 | 0.04 | 0.05 | 0.04 | 0.03 | 0.06 | 0.07 | 0.4 |
| 4 stand-ins | 0.05 | 0.12 | 0.11 | 0.08 | 0.04 | 0.04 | 0.07 | 0.07 | 0.4 |
| 32 real | 0.05 | 0.09 | 0.19 | 0.08 | 0.04 | 0.05 | 0.26 | 0.25 | |
| 494 real, and 6 down | 0.07 | 0.16 | 0.73 | 0.10 | 0.07 | 0.06 | 5.4 | 4.7 | |
| 1,000 stand-ins | 0.21 | 0.15 | 4.3 | 0.18 | 0.12 | 0.11 | 1.2 | 1.5 | 2.0 |

`logs`, `delete` and `down` call every machine, and wait for those that are down. `why` and `cancel` were of a job that had ended. `why` took 0.5 s on the 494 while every core was busy. An empty job's `seconds` were 0.08
on one stand-in, 0.14 on four, 0.21 on 32 real machines and 0.46 on 1,000, so the aim of 0.1 is **missed** beyond one machine.

### Losing machines

A machine that has had no dealings with others since the last checkpoint [keeps its work](../../docs/internals/architecture.md), so a job of many systems
repeats little more than the lost machines' share. These runs are of 12,000 systems of 2,048 unknowns on 500 real machines with 2,000 nodes, struck after 16 s.
Each gave the right digest and resumed from a checkpoint. Only the machines that were struck were given up.

| Struck | Seconds | Added | Of that, detection | Then until every node ran | Target; aim |
|---|---|---|---|---|---|
| None | 30.5 | | | | |
| 1 destroyed | 35.4 | 4.9 s | 3.5 s | 2.1 s | 3 s beyond detection: met with 1.4; 1 s, **missed** |
| 5 of 499 destroyed | 37.0 | 21% | 3.8 s | 2.8 s | No restart from the root: met; 10%, **missed** |
| 50 neighbours partitioned away for 20 s | 45.0 | 48% | 5.5 s | 3.1 s | The same |

Machines that keep their work go on with it during detection. A partition that takes the coordinator too is dearer: it took a job of about 30 s on 128 machines
to 67 s. In the simulator, one loss makes 6.1%, 0.7% and 0.5% of such a job's tasks run again on 4, 32 and 128 machines.

One large system rolls back on every machine, and **misses** the 3 s. [Performance](../../docs/performance.md) has its figures.
