# The baseline

Commit `183b329c8ac48ad2f33ee8cb549f96898075d2f6` is the baseline. Later speed is measured against it, and the kernels,
payloads and digests of `troth-hlu` are frozen from it on.

## Hardware

A virtual machine that ran nothing else: 32 AMD EPYC virtual cores, 125 GiB, Debian 12 on Linux 6.18, GCC 12, release
build. Transparent huge pages were on request for private memory and off for shared memory. The host had other tenants.

`troth-hlu-check --profile tiny --seed 1 --json`, run before and after the timings, gave 1.233 to 1.243 ns a step. The
bounds below use 1.233: 1.20 s for `small`, 22.1 s for `medium` (22.3 s for seed 2) and 242.6 s for `tidewell`. In each,
work over 32 cores is the larger term.

## The main job

```sh
build/bin/troth run SHAPE --json -- build/bin/troth-hlu --profile PROFILE --seed SEED
```

Each figure is one run, with checkpoints on. All 24 gave the digest in `apps/hlu/digests.json`, in one attempt, with
`leaked_promises` 0.

| SHAPE | `small`, seeds 1, 2, 3 | `medium`, seeds 1, 2, 3 | `medium` 1: × bound | Peak | Network |
|---|---|---|---|---|---|
| `--nodes 1` | 1.41, 1.44, 1.44 s | 24.6, 24.6, 24.3 s | 1.11 | 2.4 GB | |
| `--nodes 8` | 1.45, 1.45, 1.46 s | 24.8, 25.0, 24.8 s | 1.12 | 2.5 GB | |
| `--machines 4 --nodes 2 --transport tcp` | 1.90, 1.88, 1.88 s | 30.3, 29.1, 29.1 s | 1.37 | 16.0 GB | 21.0 GB |
| `--nodes 64 --workers 1` | 1.66, 1.73, 1.68 s | 25.9, 25.9, 25.6 s | 1.17 | 2.6 GB | |

These are one run each of seed 1, on a second machine of the same kind. They too gave the right digest and leaked nothing.

| Profile | Options | Seconds | × bound | Peak | Also |
|---|---|---|---|---|---|
| `tidewell` | `--nodes 1` | 277.1 | 1.14 | 25.1 GB | 18 checkpoints; 59.0 million tasks, 38.3 million of them kernels |
| `medium` | `--nodes 1 --no-checkpoints` | 24.0 | 1.09 | 2.4 GB | |
| `medium --no-hints` | `--nodes 1` | 23.9 | 1.08 | 2.6 GB | 8 checkpoints |
| `medium` | `--machines 8 --nodes 1 --workers 4` | 28.6 | 1.29 | 16.0 GB | 21.3 GB in 1.7 million packets |

The checker's sequential order holds 41.2 GB at its peak for `tidewell`, and 3.6 GB for `medium`. During the `tidewell`
run the virtual cores waited 112 s in all for the host's, which is 3.5 s of its time.

## The small benchmarks

```sh
taskset -c 16-31 build/bin/troth run --nodes 8 --workers 2 --transport tcp -- build/bin/troth-bench all
```

One run of each shape, on 16 cores.

| `troth-bench` | 1 × 16 | 8 × 2, shared memory | 8 × 2, TCP |
|---|---|---|---|
| `empty`, CPU ns | 139 | 155 | 166 |
| `coroutine`, CPU ns | 319 | 675 | 365 |
| `forward`, ns | 481 | 213 | 219 |
| `fan-in`, CPU ns | 745 | 861 | 714 |
| `spawn-loop`, ns | 1,074 | 1,224 | 778 |
| `long-chain`, ns | 688 | 535 | 356 |
| `short-tasks`, % | 77.9 | 77.4 | 71.4 |
| `wait-local`, CPU ns | 344 | 817 | 355 |
| `wait-remote`, CPU ns | | 2,337 | 12,161 |
| `hop`, µs | 0.76 | 0.97 | 196 |
| `wake-median`, µs | | 1.8 | 10.5 |
| `wake-p99`, µs | | 5.5 | 29.9 |
| `metg`, µs | 4.7 | 4.6 | 43.3 |
| `tiled-lu`, % | 93.4 | 88.1 | 48.3 |
| `hot`, ms | 5.0 | 2.3 | 3.0 |
| `pass-buffer`, µs | 5.7 | 16.4 | 712 |
| `pass-vector`, µs | 66 | 39 | 781 |
| `pass-string`, µs | 24 | 42 | 730 |
