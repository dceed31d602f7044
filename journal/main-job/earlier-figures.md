# Figures of earlier versions

These were measured on the version in each heading, or a little before it. The transport and the promise protocol have been replaced after 0.2.0,
so do not quote them for the present code. Unless stated, the host was a virtual machine with 32 AMD EPYC cores.

## The main job on one host, 0.2.0

At this machine's 1.233 ns a kernel step the [bound](../../docs/performance.md) is 22.1 s for `medium` and 242.6 s for `tidewell`.

```sh
build/bin/troth run SHAPE --json -- build/bin/troth-hlu --profile PROFILE --seed 1
```

| PROFILE | SHAPE | Seconds, each run | Median × bound | Target | Peak memory |
|---|---|---|---|---|---|
| `tidewell` | `--nodes 1` | 268.0 | 1.10 | 1.05, **missed** | 25.2 GB |
| `tidewell` | `--nodes 32 --workers 1` | 264.5 | 1.09 | 1.10 | 25.3 GB |
| `medium` | `--nodes 1` | 24.9, 24.3, 23.8 | 1.10 | | 2.5 GB |
| `medium` | `--machines 8 --nodes 1 --workers 4` | 30.1, 28.2, 28.7 | 1.30 | 1.35, met by the median | 7.6 GB |

A virtual machine is slow to touch memory for the first time. The second `tidewell` ran after the first and spent 117 s less in the kernel, which is
all of the difference between them. Run first, it would probably just miss its target. The eight stand-in machines sent 23 GB over TCP, and
their peak counts each machine's copies.

## Small benchmarks by shape, 0.2.0

On 16 cores, as the median of three runs with the worst in brackets.

| `troth-bench` | 1 × 16 | 8 × 2 | 8 × 2, TCP |
|---|---|---|---|
| `empty`, CPU ns | 162 (166) | 141 (144) | 257 (272) |
| `coroutine`, CPU ns | 305 (308) | 283 (340) | 491 (528) |
| `forward`, ns | 73 (78) | 76 (90) | 143 (160) |
| `fan-in`, CPU ns | 395 (395) | 387 (459) | 634 (695) |
| `spawn-loop`, ns | 436 (461) | 398 (812) | 1,190 (1,310) |
| `long-chain`, ns | 223 (230) | 201 (262) | 289 (334) |
| `short-tasks`, % | 76 (74) | 75 (74) | 58 (57) |
| `wait-local`, CPU ns | 298 (347) | 279 (280) | 821 (832) |
| `metg`, µs | 4.1 (4.1) | 4.5 (4.5) | 39 (42) |
| `tiled-lu`, % | 93.8 (93.7) | 93.7 (89.9) | 64 (62) |
| `hot`, ms | 1.8 (1.9) | 1.9 (4.7) | 2.4 (4.7) |
| `pass-buffer`, µs | 4.7 (4.7) | 19 (21) | 138 (139) |
| `pass-vector`, µs | 22 (23) | 119 (123) | 155 (176) |
| `pass-string`, µs | 23 (24) | 116 (120) | 160 (180) |
| `wake-median`, µs | | 1.4 (1.6) | 13.5 (16.4) |
| `wake-p99`, µs | | 3.3 (3.3) | 40 (46) |

## 0.2.0 against the baseline

The [baseline](baseline.md) and 0.2.0 took turns, three runs each, on a machine whose host was busy. So both are slower than above,
and differences under 20% mean little. The small benchmarks ran as 8 × 2, and `medium` with seed 2.

| Figure | Baseline | 0.2.0 |
|---|---|---|
| `medium` on one node, seconds: no change | 26.4, 29.0, 25.9 | 27.3, 30.4, 25.2 |
| `medium` on 8 stand-in machines, seconds: no change | 33.6, 44.3, 33.1 | 33.4, 39.0, 34.9 |

| `troth-bench` | Baseline | 0.2.0 | Baseline, TCP | 0.2.0, TCP |
|---|---|---|---|---|
| `empty`, CPU ns | 261, 274, 288 | 224, 223, 213 | 280, 328, 275 | 297, 301, 288 |
| `coroutine`, CPU ns | 1059, 1116, 1080 | 456, 498, 423 | 640, 712, 624 | 563, 542, 575 |
| `forward`, ns | 341, 447, 350 | 123, 160, 128 | 260, 365, 290 | 141, 146, 192 |
| `fan-in`, CPU ns | 1130, 1093, 950 | 529, 573, 657 | 1157, 1183, 1253 | 696, 829, 908 |
| `spawn-loop`, ns | 1476, 1398, 1411 | 343, 434, 901 | 793, 5251, 860 | 469, 423, 429 |
| `long-chain`, ns | 621, 1031, 1140 | 343, 372, 440 | 646, 1031, 724 | 411, 462, 356 |
| `short-tasks`, % | 68, 63, 66 | 65, 65, 65 | 56, 47, 57 | 50, 51, 53 |
| `wait-local`, CPU ns | 968, 1532, 1190 | 371, 424, 384 | 529, 597, 539 | 1203, 941, 988 |
| `wait-remote`, CPU ns | 3203, 3466, 3502 | 2290, 2477, 2137 | 21860, 22090, 20580 | 18170, 15860, 19050 |
| `hop`, µs | 1.4, 1.8, 1.3 | 1.2, 1.7, 1.1 | 349, 397, 379 | 23, 23, 26 |
| `wake-median`, µs | 2.6, 3.5, 1.3 | 0.9, 1.2, 1.4 | 12, 19, 18 | 16, 18, 19 |
| `wake-p99`, µs | 28, 50, 3.8 | 19, 7.6, 18 | 138, 127, 80 | 50, 90, 93 |
| `metg`, µs | 21, 933, 9.8 | 18, 7.3, 8.7 | 78, inf, 97 | 70, 59, 72 |
| `tiled-lu`, % | 87, 84, 87 | 90, 90, 91 | 37, 27, 27 | 58, 59, 50 |
| `hot`, ms | 7.7, 2.4, 2.8 | 7.1, 2.4, 1.9 | 5.0, 4.7, 8.0 | 7.4, 7.3, 2.8 |
| `pass-buffer`, µs | 23, 45, 26 | 26, 29, 41 | 975, 983, 979 | 185, 199, 208 |
| `pass-vector`, µs | 392, 364, 178 | 159, 183, 155 | 1089, 1078, 1059 | 248, 252, 267 |
| `pass-string`, µs | 383, 390, 267 | 156, 156, 174 | 972, 1097, 1064 | 293, 219, 205 |

Over TCP `wait-local` is **worse**, `hot` is worse by its median, and `empty` and `short-tasks` are no better. The TCP figures for the briefest tasks, here and above, predate
[a change](../promises/cost-between-domains.md#a-look-at-the-clock-after-each-task) that took up to 26% off them, and nothing off `spawn-loop`.

## Hot values and wakeups, 0.1.0

All with version 0.1.0 on one 32-core EPYC virtual machine, over loopback. [Scaling](../scale/earlier-scaling.md#a-large-cluster) has real machines.

### One value, 1,500 nodes

256 KiB and 8,000 readers: `troth run --nodes 1500 --workers 1 --transport tcp --json -- build/bin/troth-bench hot --mode MODE`.
The last row is `build/tests/spread tree 262144`, with one reader a node.

| Readers attach | Home: copies | Home: operations | Worst relay: copies | Worst relay: operations | Copies received |
|---|---|---|---|---|---|
| `before` the set | 8 | 24 | 8 | 25 | 1 |
| `after` | 8 | 24 | 8 | 25 | 1 |
| `mixed` | 10 | 28 | 8 | 26 | 1 |
| `nested` in another hot value | 15 | 81 | 8 | 26 | 1 |
| Spawned by halving | 16 | 144 | 8 | 54 | 1 |

Each is the largest of two or more runs. The aim is 16 copies and 128 operations, which the last row misses.

The aim for time is three times that of `build/bench/broadcast-bench 1500 262144 3`, a plain broadcast over the same tree
into buffers that it reuses. Each row is one run with `--no-checkpoints`, on an otherwise idle host, straight after its broadcast.

| Readers attach | To the last reader | Plain broadcast, median | Ratio |
|---|---|---|---|
| `before` | 25 ms | 16.5 ms | 1.5 |
| `after` | 104 ms | 16.7 ms | 6.3 |
| `mixed` | 86 ms | 15.4 ms | 5.6 |
| `nested`, which is two broadcasts | 73 ms | 15.5 ms | 4.7 |

**Only the first meets the aim.** In `after` and `mixed` the time includes one node sending the late readers' tasks to the others.

### A 256 MiB value

`troth run --nodes 66 --workers 1 --transport tcp --memory 33G --no-checkpoints -- build/tests/spread timed 268435456 READERS 1`,
at a load average of 340:

| Readers | Last of the 8 relays | Last of their 57 children | Peak resident: home, relay, leaf |
|---|---|---|---|
| 66 | 22.4 s | 25.7 s | 282, 280, 265 MiB |
| 660 | 17.5 s | 23.3 s | 284, 288, 266 MiB |

The second level, with seven times the bytes, ends soon after the first, because the two overlap.

### Values with few readers

`build/tests/spread zipf 32768 400` on 100 nodes sets 400 values, one at a time, for random nodes. The 365 with one to
four readers took a median of 0.33 and 0.48 ms in two runs, on a loaded host. Sent through the overlay they took 0.86 and
0.83 ms.

`ctest --test-dir build -R hot_values` checks the bounds on 140 nodes. It also stops a relay with SIGSTOP, and checks that every node but
that one and its children reads the value meanwhile.

### Attach against set

`tests/stress/race.cpp` aims a set and an attach at the same instant, steers until both orders occur, and checks every
value. A lost wakeup would end it as a deadlock. *Collided* means that the set came between the attach's look at the
cell and its atomic update. Each job makes up to 10^8 promises in the few cells shown.

    python3 tests/stress/campaign.py --threads 8.9e9 --processes 1e9 --tcp 0 --waits-per-job 1e8 --jobs 4
    python3 tests/stress/campaign.py --threads 0 --processes 0 --tcp 1e8 --waits-per-job 1e7 --jobs 2

| Between | Waits | Attach first | Set first | Collided | Most cells | Lost or wrong |
|---|---|---|---|---|---|---|
| Threads | 8,900,000,000 | 3,917,492,691 | 4,911,805,749 | 70,701,560 | 1,088 | 0 |
| Processes, sharing memory | 1,000,000,000 | 589,829,963 | 398,558,594 | 11,611,443 | 832 | 0 |
| Processes, over TCP | 100,024,320 | 30,109,655 | 69,914,257 | 408 | 13,120 | 0 |

That took an hour on ten cores of a loaded host. A wait between threads takes about 0.7 µs under a light load.

`ctest --test-dir build -R race_test` runs 10^8 waits, or a tenth of that on under 8 cores.

## Simulated hot values, 0.2.0

These are the most for any one domain, for one 256 KiB value with 8,000 readers on 1,500 domains. Every domain receives
one copy. Messages are attaches and releases.

| `--attach` | Readers spawned by one loop: copies sent, messages served | By a tree (`--fan-out 4`) |
|---|---|---|
| `before` the set | 14, 28 | 16, 70 |
| `after` it | 14, 28 | 16, 70 |
| `mixed` | 14, 28 | 16, 46 |
| `nested` in another hot value | 16, 55 | 16, 50 |

`hot --machines 2000 --workers 64 --fan-out 8` takes about 3 s of CPU and 1 GB.

## The simulator against real machines, 0.1.0 and 0.2.0

`virtual` was fitted to probes of real machines and to these runs of version 0.1.0, without checkpoints. That version had one
connection a pair, so the fit used 300 and 70 MB/s. Version 0.2.0 was not used in the fit.

| Unknowns | Machines × cores | Options | Measured, s | Simulated, s | Error |
|---|---|---|---|---|---|
| 65,536 | 32 × 8 | | 4.7 | 3.85 | −18% |
| 65,536 | 32 × 8 | `--narrow-strip 512` | 5.3 | 4.56 | −14% |
| 65,536 | 32 × 8 | `--narrow-strip 1024` | 6.8 | 6.47 | −5% |
| 65,536 | 32 × 8 | `--wide-strip 1024` | 4.8 | 3.97 | −17% |
| 65,536 | 16 × 8 | | 5.2 | 3.94 | −24% |
| 262,144 | 8 × 4 | | 49.6 | 41.8 | −16% |

For version 0.2.0 it predicted 3.2 s at 65,536 unknowns on 32 × 8, and 28 × 8 real machines took 3.3 to 3.5. For `medium` on 32 × 8 it gives 13.0 s against
14.2 measured. For `tidewell` it gives 106 s and 235 GB against 142 s and 232 GB, which is 25% too quick; that run took about an hour and 45 GB of memory.

These are its figures for the present hints, which [use tiles](../../apps/hlu/README.md#hints) on machines of one core:

| Unknowns | 32 × 8, simulated s | 128 × 1 | 1,000 × 1 |
|---|---|---|---|
| 32,768 | 1.5 | 4.3 | 4.3 |
| 131,072 | 6.3 | 18.6 | |
| 262,144 | 13.0 | 37.9 | |
| 524,288 | 25.6 | | |

No run on machines of one core was used in the fit, and for one system on those it is up to 2.7 times too quick. `--packet-cpu-us 160` was chosen to fit the first three of these:

| Systems × unknowns | Machines × cores | `--packet-cpu-us` | Measured, s | Simulated, s | Error |
|---|---|---|---|---|---|
| 1 × 65,536 | 16 × 1 | 160 | 30.4 | 36.6 | +20% |
| 1 × 32,768 | 128 × 1 | 160 | 11.6 | 9.4 | −19% |
| 1 × 65,536 | 128 × 1 | 160 | 24.9 | 19.4 | −22% |
| 1 × 65,536 | 494 × 1 | 160 | 37.1 | 18.4 | −50%, **missed** |
| 384 × 2,048 | 16 × 1 | | 26.1 to 27.9 | 26.5 | −5 to +2% |
| 3,072 × 2,048 | 128 × 1 | | 29.2, 30.8 | 26.7 | −9%, −13% |
| 16 × 16,384 | 16 × 1 | | 36.1 to 42.8 | 33.7 | −7 to −21% |
| 1 × 131,072 | 32 × 8, a slower set | | 11.8 to 12.6 | 6.3 | −47 to −50%, **missed** |

## The catalog's times, 0.2.0 or earlier

On loopback, on a 32-core EPYC virtual machine with a load average of 40 to 100 from other work. Medians, in ms, from
`CATALOG_MACHINE=build/tests/catalog_machine python3 tests/catalog/measure.py calls`, and the same with `faults`.

| Machines | From nothing to the first write | Read | Commit |
|---|---|---|---|
| 1 | 119 | 0.2 | 7 |
| 2 | 205 | 4 | 21 |
| 3 | 926 | 5 | 8 |
| 5 | 1,057 | 6 | 9 |

| Fault | Until the next write | Range |
|---|---|---|
| etcd's leader is killed, of three | 1,085 | 854 to 1,351 |
| etcd's leader is killed, of five | 954 | 832 to 1,081 |
| etcd's leader is paused, of three | 1,021 | 620 to 1,271 |
| All three are killed and restarted | 780 | 658 to 829 |

A member calls an election after 0.7 to 1.4 s of silence. Pausing the leader 20 times each for 0.1, 0.3 and 0.5 s
caused none (`measure.py elections`). An idle member takes 2% of one core.

## The cost of tracing and of `troth why`, 0.2.0

On one 32-core AMD EPYC machine, as the median and range of seven runs:

| Job | Untraced | With `--trace` |
|---|---|---|
| `troth-hlu --profile small --seed 1 --systems 2` | 2.86 s (2.72 to 2.98) | 2.82 s (2.73 to 2.88) |
| The same on four stand-in machines | 3.36 s (3.13 to 3.82) | 3.21 s (3.11 to 3.53) |
| `troth-bench tiled-lu`, tasks of 50 µs | 56% efficient (54 to 68) | 58% (54 to 67) |
| `troth-bench short-tasks`, leaves of 2 µs | 66% efficient (62 to 70) | 48% (38 to 51) |

So tracing is lost in the noise for tasks of 50 µs, and slows those of 2 µs by more than a third.

Single runs on four stand-in machines of a loaded host:

| Command | Job | Time |
|---|---|---|
| `troth why` | `build/tests/patient stall 1500000 FILE`: 6 million waiting tasks | 0.4 s |
| `troth why` | `patient stall 1000 FILE` on 2,000 nodes under `--transport tcp`: 2 million | 0.6 s |
| `troth trace` | `fib 35`: 45 million tasks | 15 to 20 s |

`troth why` on 200 stand-in machines (`troth up --machines 200 --nodes 2 --workers 1 --memory 256M`) that share six cores of that host, as
the median and range of nine runs. The command itself takes about 30 ms of CPU.

| Job | Time |
|---|---|
| `patient stall 1000 FILE` | 0.15 s (0.15 to 0.17) |
| `couriers 400 400`, which keeps all six cores full | 1.8 s (0.7 to 3.3), and 3.3 s (2.0 to 4.7) in a second series |

## The cost of the dashboard, 0.2.0

The coordinator's keeper, from `tests/dashboard/measure.py`, on a 32-core EPYC virtual machine with a load average near 70
from other work. Each figure is one run of 20 s.

| Stand-in machines × nodes | Idle: share of a core | Idle, watched | Running a job | A job, watched | Bytes received for watching | One refresh |
|---|---|---|---|---|---|---|
| 1 × 1 | 0.1% | 0.2% | 0.8% | 0.9% | 0.1 kB/s | 4 kB |
| 4 × 1 | 0.9% | 1.0% | 3.4% | 3.3% | 1.6 kB/s | 5 kB |
| 40 × 50 | 4.8% | 5.0% | 11.8% | 13.1% | 34 kB/s | 31 kB |

The idle share is the keepers' heartbeat. A refresh grows with the history, up to 600 points and 200 events.

## One slow machine, simulated, 0.2.0

These are simulated seconds for 65,536 unknowns on 8 machines of 4 cores, without and with `--last-slowness 2`. Losing a sixteenth of
the cores would cost 7% at best. The figures predate the rule that a machine must be over half busy to decline. [The journal](../placement/balancing.md) compares this with stealing alone and with placement alone.

| Network | Hints | With a half-speed machine | No hints | With a half-speed machine |
|---|---|---|---|---|
| `ethernet` | 4.78 | 5.27 | 4.75 | 5.07 |
| `virtual` | 8.37 | 9.39 | 9.53 | 10.16 |

## Small jobs on more machines, 0.2.0

These are the median and worst seconds of three runs on stand-in machines of 4 workers, on the 32-core machine, from `python3 bench/more_machines.py`.

| Machines | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| `tiny` | 1.06 (1.07) | 0.73 (0.74) | 0.59 (0.59) | 0.44 (0.45) |
| `tiny --no-hints` | 1.05 (1.05) | 0.71 (0.71) | 0.55 (0.58) | 0.45 (0.49) |
| `troth-bem`, 16,384 unknowns | 0.34 (0.39) | 0.46 (0.46) | 0.50 (0.51) | 0.57 (0.57) |
| `fib 20` | 0.05 (0.05) | 0.14 (0.15) | 0.20 (0.20) | 0.22 (0.24) |
| `fib 32` | 0.36 (0.38) | 0.44 (0.46) | 0.40 (0.40) | 0.32 (0.33) |
| `tree_merge`, 5,000 words | 0.06 (0.06) | 0.15 (0.17) | 0.21 (0.22) | 0.24 (0.25) |
| `wavefront`, 40 kB | 0.53 (0.58) | 0.45 (0.47) | 0.45 (0.46) | 0.44 (0.45) |
| `salesman`, 26 cities | 0.97 (1.01) | 0.81 (0.86) | 0.69 (0.74) | 0.66 (0.74) |
| `colouring`, 100,000 vertices, one run | 3.32 | 3.10 | 3.39 | 2.73 |

On the simulated `virtual` network, which leaves out the start and the end:

| Machines of 4 cores | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| `tiny` | 1.25 | 0.79 | 0.61 | 0.39 | 0.31 |
| `tiny --no-hints` | 1.25 | 0.75 | 0.61 | 0.54 | 0.57 |
| `small` | 12.7 | 7.17 | 4.73 | 3.14 | 2.04 |
| `small --no-hints` | 12.7 | 7.19 | 5.01 | 3.95 | 3.88 |

## Small benchmarks beside other runtimes, 0.2.0

These are of **version 0.2.0**, whose transport had neither encryption nor one-sided operations, on 16 cores. Each figure is the median of three runs, with the worst in brackets.

| `troth-bench` | Nodes × workers | Troth | Target | oneTBB, 1 × 16 | StarPU-MPI | Bare MPI |
|---|---|---|---|---|---|---|
| `empty`, CPU ns | 1 × 16 | 162 (166) | oneTBB's, **missed** | 133 (136) | | |
| `wait-local`, CPU ns | 1 × 16 | 298 (347) | 300, met by the median | | | |
| `wait-remote`, CPU ns | 8 × 2 | 1,750 (1,850) | 1,000, **missed** | | | |
| `wait-remote`, CPU ns | 8 × 2, TCP | 15,000 (16,300) | 3,000, **missed** | | | |
| `hop`, µs | 8 × 2 | 0.99 (1.02) | 1.6 | | 24 (28) | 0.40 (0.46) |
| `hop`, µs | 8 × 2, TCP | 16.8 (17.6) | 24 | | 62 (64) | 16.1 (17.7) |
| `metg`, µs | 8 × 2 | 4.5 (4.5) | 4, **missed** | 6.4 (7.0) | 126 (150) | 1.4 (1.5) |
| `metg`, µs | 8 × 2, TCP | 39 (42) | 30, **missed** | | 155 (168) | 36 (39) |
| `tiled-lu`, % | 8 × 2 | 93.7 (89.9) | 95, **missed** | 95.7 (94.7) | 66 (63) | |
| `tiled-lu`, % | 8 × 2, TCP | 64 (62) | 86, **missed** | | 61 (59) | |
| `hot`, ms | 8 × 2, TCP | 2.35 (4.66) | 2, **missed** | | 5.6 (6.3) | 0.57 (0.61) |

## The H-LU beside StarPU on one host, 0.2.0

This is for Troth 0.2.0 with checkpoints on, and StarPU 1.4 on MPICH 4.0 over TCP,
placed as Troth is. The job is `medium`.

| Where | Troth, s | StarPU, s | Troth ÷ StarPU |
|---|---|---|---|
| 8 processes of 4 cores on one 32-core host | 32.1, 32.8 | 40.9, the best of four settings | 0.79 |

Three more alternating pairs with a new seed gave 0.76, 0.81 and 0.77.
The goal of half of StarPU's time is **missed**.

## The main job on one host, e7665cb

At this machine's 1.233 ns a kernel step the [bound](../../docs/performance.md) is 22.3 s for `medium` and 243 s for `tidewell`. The runs took turns with those of 0.2.0.

```sh
build/bin/troth run --machines M --nodes 1 --workers W --json -- build/bin/troth-hlu --profile PROFILE --seed 2
```

| PROFILE | M × W | Seconds, each run | Median × bound | Target | Seconds of 0.2.0 | Median CPU seconds; of 0.2.0 | Peak memory | Sent over TCP |
|---|---|---|---|---|---|---|---|---|
| `tidewell` | 1 × 32 | 274.5, 266.9, 266.7 | 1.10 | 1.05, **missed** | 266.4, one run | 8,483; 8,468 | 25.7 GB | |
| `medium` | 1 × 32 | 24.5, 24.3, 24.2 | 1.09 | | 24.7, 24.3, 24.0 | 771; 771 | 2.6 GB | |
| `medium` | 2 × 16 | 27.1, 26.8, 26.4 | 1.20 | 1.12, **missed** | 26.4, 26.0, 25.7 | 834; 809 | 4.5 GB | 5.3 GB |
| `medium` | 4 × 8 | 29.9, 28.1, 27.6 | 1.26 | 1.12, **missed** | 27.8, 27.0, 26.9 | 872; 837 | 5.9 GB | 11 GB |
| `medium` | 8 × 4 | 31.1, 30.3, 29.6 | 1.36 | 1.12, **missed** | 29.3, 28.3, 28.2 | 931; 874 | 7.3 GB | 19 GB |

On one machine, workers are idle for 1% of `tidewell`. The rest of the gap is time in tasks, which is 8% more than the bound's work.
A virtual machine is slow to touch memory for the first time, so the first `tidewell` spent 247 s in the kernel, and the other two 49 s.

On stand-in machines Troth was **3 to 7% slower than its version 0.2.0**, which sent values in the clear. Encryption costs about 3% on 8 × 4.
Of their 8 to 25 million `remote_operations`, 0.3 to 0.6% are messages. Their peak counts each machine's copies.

## One host, between 4e8ca06 and 0.3.0

Three runs each, in turn, under `troth run`.

| Job | Shape | Then | Commit 4e8ca06 | Target |
|---|---|---|---|---|
| `wait-remote`, CPU µs | 8 nodes × 2, TCP | 3.41, 3.46, 3.50 | 10.6, 8.10, 8.45 | 2, **missed** |
| `wait-remote`, CPU µs | 8 nodes × 2 | 1.51, 1.50, 1.61 | 1.87, 1.52, 2.01 | 0.6, **missed** |
| `wait-local`, CPU ns | 1 × 16 | 310, 322, 372 | 484, 421, 439 | |
| `empty`, CPU ns | 1 × 16 | 153, 155, 148 | 151, 139, 162 | |
| `coroutine`, CPU ns | 1 × 16 | 358, 344, 358 | 379, 337, 389 | |
| `hop`, µs | 8 nodes × 2, TCP | 14.3, 16.3, 17.3 | 28.0, 22.0, 22.6 | |
| `stream`, GB/s | 4 nodes × 2, TCP | 5.8, 5.8, 5.7 | 5.0, 5.1, 5.0 | |
| `stream`, GB/s | 2 nodes × 16, TCP | 10.8, 10.5, 10.6 | 10.4, 9.9, 11.0 | |
| `medium` with seed 27183, s | 1 × 32 | 24.1, 24.3, 24.3 | 24.3, 24.4, 24.4 | |
| The same | 8 machines × 4 | 30.2, 30.1, 30.2 | 31.4, 31.3, 31.1 | |
| `troth-bem --seafloor 131072`, s | 1 × 8 | 1.95, 1.96, 1.97 | 1.96, 1.94, 1.98 | |
| The same | 8 machines × 1 | 7.15, 7.27, 7.18 | 7.84, 7.70, 7.89 | 1.5 × the row above, **missed** |

## The cost of encryption, e7665cb

These ran at commit e7665cb or earlier, over loopback on an otherwise idle 32-core AMD EPYC virtual machine, with OpenSSL 3.0. Each is the median of three alternating runs, and then their range.
The comparison is the same code with [no records](../../experiments/clear-wire/README.md). CPU is that of both ends.

| Whole jobs, under `troth run` | With TLS | In the clear |
|---|---|---|
| `troth-hlu --unknowns 65536`, `--machines 8 --workers 4`, moving 4.2 GB: seconds | 6.18 (6.10 to 6.26) | 5.99 (5.90 to 6.19) |
| Its CPU seconds | 181 (179 to 182) | 174 (172 to 178) |
| `troth-bench stream --bytes 32KiB`, 2 × 16 over TCP: GB/s | 7.6 (7.5 to 7.8) | 8.8 (8.4 to 8.9) |
| `troth-bench wait-remote`, 2 × 4 over TCP: millions of `remote_operations` a second | 6.0 (5.7 to 6.0) | 5.9 (5.7 to 5.9) |

| The transport alone | With TLS | In the clear |
|---|---|---|
| `net-rallies --threads 4`: millions of chains a second | 7.3 (6.7 to 7.6) | 6.7 (6.5 to 8.5) |
| The same with `--lanes 1` | 3.7 (2.9 to 4.3) | 4.0 (3.6 to 4.7) |
| `--threads 2 --window 64`: CPU µs for a late read, its answer and its release | 2.2 (1.9 to 2.6) | 1.9 (1.9 to 2.1) |
| `--threads 16 --bytes 32768 --window 16`: GB/s | 12.5 (11.2 to 12.6) | 17.3 (16.3 to 17.5) |
| The same with `--lanes 1` | 1.8 (1.8 to 1.9) | 3.8 (3.4 to 4.0) |
| `net-bench`: round trip of 64 bytes in µs, where bare sockets took 9 to 17 | 20 (17 to 21) | 13 (12 to 16) |
| `net-bench`: CPU ns a byte, for 32 kB | 1.4 (1.4 to 1.6) | 0.9 (0.7 to 0.9) |

## The solver, e7665cb

These are of commit e7665cb or earlier. [Stricter checks](cost-of-correctness.md) have since made `patches` and small systems slower.

The built-in seafloor with 524,288 unknowns at tolerance 1e-4, as a job with fault tolerance on, on a virtual machine with 32
AMD EPYC processors. Seconds are the median (worst) of three runs of `bench/solver_shapes 524288 "1x32 OPTIONS"`.

| Machines × workers | `hlu` | `patches` |
|---|---|---|
| 1 × 32 | 4.8 (4.8) | 3.8 (4.0) |
| 1 × 16 | 6.4 (6.5) | |
| 2 × 16 stand-ins | 7.1 (7.4) | |
| 4 × 8 stand-ins | 9.6 (10.2) | |

So spreading one H-LU gains little or nothing, even on a quick network. On real machines of 8 cores with round trips of 2 to 3 ms, in single runs:

| Unknowns | `hlu`, one machine | `hlu`, given 32 | `patches`, 32 machines |
|---|---|---|---|
| 524,288 | 12.5 | 13.6 | 4.8 |
| 2,097,152 | 67.1, in 19 GB and with a checkpoint | | 9.3 |

The runs with patches were on another set of machines than the rest.

Version 0.2.0, which did not refine its solutions, on one core at 131,072 unknowns, against Debian's hmat-oss 1.8.1 with OpenBLAS (`bench/hmat_oss/compare`). These are CPU
seconds of single runs, side by side on a loaded machine.

| Solver | Seconds | Residual |
|---|---|---|
| `troth-bem` | 14.8 | 7.7e-6 |
| hmat-oss, leaves of 128, η = 4 | 35.4 | 2.5e-5 |
| hmat-oss, leaves of 64, η = 4 | 54.0 | 4.5e-5 |

## Resident memory in a budget of 64 MiB, e7665cb

The figures are of `pressure CASE BYTES VALUES` in six of its cases, once each, on a busy 32-core EPYC virtual machine, at commit e7665cb or earlier.
They include the program's own pages.

| 640 MiB of values, of size | One node of 16 workers | Worst of four nodes over TCP |
|---|---|---|
| 1,000 KiB | 58 to 68 MiB | 66 to 77 MiB |
| 8 MiB | 44 to 52 MiB | 47 to 77 MiB |

The tests allow the budget, 10 MiB for the program and 5 MiB for each peer. One of them gives a task three remote inputs
of 20 MiB.

A slow consumer reads the values in the order of spawning, backwards, shuffled, through a second stage, through promises
that live on its own machine, and from a coroutine. Producers are placed or left to be stolen.

Over 100 jobs, each deleted after it ends, two keepers grew from 8.8 to 8.9 MB between them, and the nodes did not grow.

## Programs without hints, e7665cb

On real machines of 8 cores, with round trips of 2 to 3 ms, one run each:

| Job | 1 machine, s | 4 machines, s | Faster by; the target is 2.5 |
|---|---|---|---|
| `troth-bench skewed-sort` | 8.93 | 2.99 | 3.0 |
| `troth-bench islands` | 7.83 | 2.66 | 2.9 |
| `troth-bench pagerank` | 8.55 | 3.74 | 2.3, **missed** |
| `troth-bench galaxy` | 8.09 | 4.16 | 1.9, **missed** |

| Job, on 32 such machines | Figure | Target |
|---|---|---|
| `troth-hlu --unknowns 131072 --no-hints` | 19.9 s and 25 GB moved, against 12.4 s and 11 GB with hints: 1.6 times | 1.5, **missed** |
| `troth-bench tree-search --seconds 20` | 70% of the nominal work. Workers were inside tasks 90% of the time. | 90%, **missed** |
| `troth-bench sweep --task-us 2000 --work 500` | 3.3 s, where the work divided by the cores is 2.1 s | |

On stand-in machines of one quiet host with 32 AMD EPYC cores, the median of three runs:

| Job | Seconds | Compared with |
|---|---|---|
| One loop of 100,000 tasks of 100 µs, on 8 × 1 | 1.76 | 1.75, placed by hand |
| One loop of 16,000 sleeps of 2 ms, on 32 × 1 | 1.43 | 1.41, placed by hand |
| Families that pass on the futures of 400 values of 16 MiB, on 4 × 2 | 3.49 | 2.98 on 1 × 2 |
| 200,000 tasks of 10 µs that read one vector of 2 MiB, on 1 × 8 | 0.35 | 0.34 with a buffer |
