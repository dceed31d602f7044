# What the fixes since 0.3.0 cost

Commits 180993d5 and 18de07f2 took turns on a quiet virtual machine with 32 AMD EPYC cores. Every run is listed.
The H-LU had seed 90417 and gave the checker's digest, each message came back equal, and `troth-bem` gave one digest in all six runs.

| | 180993d5 | 18de07f2 |
|---|---|---|
| `troth-hlu --profile medium` on one machine, s | 25.2, 25.1, 24.5 | 25.0, 24.7, 24.3 |
| On eight stand-ins | 31.8, 31.1, 30.2 | 31.2, 31.4, 29.9 |
| `troth-bench empty`, ns | 172, 158, 157 | 163, 181, 146 |
| `coroutine` | 465, 414, 405 | 430, 420, 402 |
| `wait-remote` over TCP | 3,771, 3,694, 3,263 | 3,714, 3,569, 2,933 |
| `troth-bem --seafloor 32768`, s | 0.38, 0.41, 0.39 | 0.39, 0.39, 0.36 |
| `bench/messages.py --machines 3`, median ms | 34.8, 37.1, 32.3 | **56.2, 49.0, 44.0** |

A message's round trip takes 1.4 times as long. Each batch of emitted files now waits for every machine to read its program again, and each holder syncs two more folders. Their shares were not measured.

A timing of small jobs in the same runs is left out, since those jobs gave no result under either commit.

These are from four cores of a busy host, and the solver's are single runs.

| | 180993d5 | Now |
|---|---|---|
| [`parallel_reduce` of 10^8 squares](../tasks/loops.md#one-copy-of-each-call), ms | 23, 23, 27 | 92, 81, 87 |
| `troth-bem` on a sphere stretched twentyfold, s | 3.2 | 8.9 |
| `--method patches` with waves | 3.2 | 3.6 |
| A served sphere of 81,920 cells, to its first solve | 5.6 | 10.3 |
| A `smooth` Gaussian on 66,000 points | 4.7 | 13.4 |

## The later fixes

Commit c904e6c1 was timed in the same way, with seed 55219, and with `troth-bench` under `troth run`. Each H-LU gave the checker's digest.

| | 180993d5 | c904e6c1 |
|---|---|---|
| `troth-hlu --profile medium` on one machine, s | 25.2, 24.9, 24.8 | 25.5, 24.8, 25.1 |
| On eight stand-ins | 33.2, 31.6, 31.6 | 32.6, 31.8, 31.9 |
| `troth-bench empty`, ns | 290, 268, 277 | 295, 263, 263 |
| `coroutine` | 772, 706, 685 | 779, 658, 658 |
| `wait-remote` over TCP | 6,537, 5,885, 6,059 | 6,058, 6,117, 6,226 |
| `troth-bem --seafloor 32768`, s | 0.28, 0.26, 0.27 | 0.28, 0.27, 0.27 |
| `--seafloor 270000`, which is now [checked on every entry](../bugs/solver-sampled-residuals.md) | 2.1, 1.8, 2.0 | **6.4, 6.0, 6.0** |

A model testing the runtime measured these on four busy cores.

| | Slower by |
|---|---|
| A reduction whose result has a hook that is not marked `exact` | 20 to 40 times |
| `fork` beside an input of 256 MB, with several nodes on a machine | 10 to 20 times |
| Tiny nested droppable tasks, on several machines | About 3 times |
| Tiny tasks that pass one buffer on, with several nodes on a machine | About twice |

## With a watcher of files in every process

Commit 0f3851fe was timed in the same way, with seed 77123. Each H-LU gave the checker's digest, and `troth-bem` one digest.

| | 180993d5 | 0f3851fe |
|---|---|---|
| `troth-hlu --profile medium` on one machine, s | 25.4, 24.4, 24.3 | 24.6, 24.3, 24.3 |
| On eight stand-ins | 33.1, 30.8, 30.4 | 30.8, 30.4, 30.8 |
| On one, with `--resume` | 24.6, 24.3, 24.3 | 24.6, 24.4, 24.5 |
| `troth-bem --seafloor 50000`, s | 0.49, 0.46, 0.45 | 0.46, 0.47, 0.47 |

The H-LU opens no files, so this does not show what the watcher costs a job that opens many.

## The main job

Commit 4514bde1 was timed in the same way, with seed 60311. Each H-LU gave the checker's digest, and `troth-bem` one digest.

| | 180993d5 | 4514bde1 |
|---|---|---|
| `troth-hlu --profile tidewell` under `troth run` on one machine, s | 276.4, 269.7, 269.8 | 269.2, 271.3, 269.5 |
| `troth-bem --seafloor 60000`, s | 0.56, 0.59, 0.59 | 0.55, 0.53, 0.52 |

The main job was not timed on several machines, or under faults.
