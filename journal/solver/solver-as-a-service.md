# The solver as a service, and sweeps that deliver

**The problem.** Each solve from NumPy was a new job, 1.3 to 6.5 s longer than the solve. One resonance in 200 frequencies left no file.

| Question | Chosen | Why not the other |
|---|---|---|
| How a bad request fails | A refusal is a value, and any exception fails the job | Catching needs a coroutine, which GCC cannot compile. An error that only lost its file would leave the client waiting. |
| When the next request is read | Once the last answer is made | Reading ahead would overlap threads' solves, but memory would have no bound. Many columns in one call do better. |
| Resonances | The job's own load is checked before any request | A check for each load evaluates a kernel, which the service exists to avoid. |
| A second `factor` on the same machines | The client holds a solver that is idle | It would be queued for ever. The first version looked for the state `queued`, and hung: a resumed job that waits is `running`. |
| A sweep with a failed frequency | Emitted files, and then the job fails | A `solution.npy` with rows of NaN and exit code 0 would pass unnoticed. |

## Measured

These are single runs on one or two cores of a 32-core host whose load was 40 to 200, with every keeper, node and Python on those cores. [Quiet figures](#on-a-quiet-machine) follow.

| | Target | Found |
|---|---|---|
| A further solve inside a job ÷ its substitution | 4 | 3.7, 3.8 and 3.5 at 10,000, 65,536 and 69,696 points |
| The same ÷ hmat-oss | 3 | Not measured again. It was [1.9 and 2.4](further-solves.md). |
| From NumPy, beyond the solve | 50 ms | A whole solve of 1,000 unknowns: medians of 31 ms on one machine and 42 on three, at a load of 41. A request that does no work took 72 to 123 ms at a load of 147. |
| 100 dependent solves, with the root's machine killed at the 50th | The same bits | The same bits |
| 200 frequencies on a sphere of 2,048 cells, one resonant | 199, and the first within a tenth | 199, and the first after 1.2 of 59 s. With 512 cells it is 1.9 of 10 s, since the start dominates. |

`bench/further_solves.py` times the calls. At 16,384 unknowns on two machines, a product took 69 ms and a solve 107, work included. The cost beyond the work is all [the messages'](../storage/messages-and-emitted-files.md).

**Growth.** With a forwarded result, live bytes rose steadily by 310 a solve over 3,000 solves on three machines. So the loop now hands on a promise. Then, at 200 unknowns:

| Solves | 300 | 900 | 1,200 | 1,500 |
|---|---|---|---|---|
| Checkpoints on three machines, kB | 766 | 762 | 766 | 762 |
| Live on one machine, kB | 1,245 | 1,373 | 1,373 | 1,389 |
| Live on three, kB | 1,345 | 1,745 | 1,791 | 1,803 |

One run of 500 unknowns beside other jobs showed 4.1, 4.5 and 7.5 MB at 500, 1,000 and 1,500 solves. That was not explained.

**Accuracy.** On four graded seafloors with conditions of 1e6 to 5e7, loaded with their extreme singular vectors, errors at tolerances of 1e-2 and 1e-4 were at most a tenth of their bounds.
At 1e-6 one seemed to be 790 times its estimate. It was 5e-9, and two dense references differed from each other by as much.

## On a quiet machine

Three runs on a 32-core EPYC virtual machine with ext4, by [experiments/further-solves](../../experiments/further-solves/README.md). Five cases ran at once on separate cores, sharing the disk and the memory's bandwidth.
Each job times 15 substitutions and 15 solves, and then serves 30 solves with the same factors. These are medians in ms.

| Unknowns; machines x workers | Substitution | Solve in the job | Their ratio (aim 4) | From NumPy | Beyond the solve (aim 50) |
|---|---|---|---|---|---|
| 10,000; 3 x 2 | 5.8, 5.3, 5.1 | 16.5, 16.8, 15.8 | 2.8, 3.2, 3.1 | 68, 72, 74 | **51, 55, 58** |
| 69,696; 3 x 2 | 44, 45, 48 | 145, 143, 155 | 3.3, 3.2, 3.2 | 174, 187, 223 | 30, 44, **68** |
| 65,536; 1 x 6 | 28, 30, 27 | 75, 79, 74 | 2.7, 2.7, 2.7 | 115, 136, 140 | 39, **58, 66** |
| 69,696; 1 x 6 | 30, 31, 31 | 85, 88, 83 | 2.8, 2.8, 2.7 | 130, 151, 132 | 45, **63**, 49 |
| 69,696; 1 x 1 | 76, 74, 66 | 271, 308, 252 | 3.6, **4.2**, 3.8 | 262, 300, 278 | Lost in the solve's noise |

**The 50 ms are missed narrowly:** the median of the twelve is 53. A bare message and its answer take 25 to 34 ms with the machine to themselves. The cases were not rerun one at a time, so the shared disk's part is not known.

| | Three runs |
|---|---|
| 100 dependent solves of 4,096 unknowns, with the first machine's keeper killed at the 50th | The same bits. The longest call took 0.39, 0.39 and 0.41 s. |
| 200 frequencies on 2,048 cells, one resonant, on 4 x 1 | 199 files. The first came after 1.8, 1.4 and 1.4 of 36 s. |
| `bench/further_solves.py 4096 200 3`, alone on the machine, at ec9ac9c4 | A whole product took 50, 46 and 49 ms. Each 50 solves had medians of 54 to 59, 37 to 50 and 53 to 58 ms. After a kill: 920, 283 and 335 ms. Live memory stayed at 51 MB, within half a megabyte. |

## Trying to break it

A chain of 100 solves, adjoints and products on five machines kept its bits through four pauses of 1 to 8 s, and through two kills in mid-call. Its errors against dense arithmetic were under a hundredth of their bounds.
A sweep of 200 gave the same files through a pause, and through a kill. Four things were wrong:

| Fault | Now | Why not the other way |
|---|---|---|
| The 50,000th answer passed the limit of letters, and failed the job | The greeting states 49,500 calls, and the client refuses more | Dropping old letters needs proof that no replay will ask for them |
| A load that underflows threw, and failed the job | A refusal | |
| The adjoint and the product of a load near 2⁻¹⁰⁷⁰ were called good, with errors of 0.01 and 1. From 2⁻¹⁰⁵⁰ to 2¹⁰⁰⁰ all were right. | A column below 1e-280 is refused, in a request or its answer | Scaling each column would not save an answer that is itself subnormal. `hmatrix::multiply` in C++ has no such check. |
| A sweep left out arrays of over 1 GiB, so one failure discarded every frequency | Parts that `cat` joins | Parts that are arrays need a rule for a row that is too long |

A hopeless load is refused only after 11 to 15 s, where a solve takes 0.2.
