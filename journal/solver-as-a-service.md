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

These are single runs on one or two cores of a 32-core host whose load was 40 to 200, with every keeper, node and Python on those cores. No quiet machine has been tried.

| | Target | Found |
|---|---|---|
| A further solve inside a job ÷ its substitution | 4 | 3.7, 3.8 and 3.5 at 10,000, 65,536 and 69,696 points |
| The same ÷ hmat-oss | 3 | Not measured again. It was [1.9 and 2.4](further-solves.md). |
| From NumPy, beyond the solve | 50 ms | A whole solve of 1,000 unknowns: medians of 31 ms on one machine and 42 on three, at a load of 41. A request that does no work took 72 to 123 ms at a load of 147. |
| 100 dependent solves, with the root's machine killed at the 50th | The same bits | The same bits |
| 200 frequencies on a sphere of 2,048 cells, one resonant | 199, and the first within a tenth | 199, and the first after 1.2 of 59 s. With 512 cells it is 1.9 of 10 s, since the start dominates. |

`bench/further_solves.py` times the calls. At 16,384 unknowns on two machines, a product took 69 ms and a solve 107, work included. The cost beyond the work is all [the messages'](messages-and-emitted-files.md).

**Growth.** With a forwarded result, live bytes rose steadily by 310 a solve over 3,000 solves on three machines. So the loop now hands on a promise. Then, at 200 unknowns:

| Solves | 300 | 900 | 1,200 | 1,500 |
|---|---|---|---|---|
| Checkpoints on three machines, kB | 766 | 762 | 766 | 762 |
| Live on one machine, kB | 1,245 | 1,373 | 1,373 | 1,389 |
| Live on three, kB | 1,345 | 1,745 | 1,791 | 1,803 |

One run of 500 unknowns beside other jobs showed 4.1, 4.5 and 7.5 MB at 500, 1,000 and 1,500 solves. That was not explained.

**Accuracy.** On four graded seafloors with conditions of 1e6 to 5e7, loaded with their extreme singular vectors, errors at tolerances of 1e-2 and 1e-4 were at most a tenth of their bounds.
At 1e-6 one seemed to be 790 times its estimate. It was 5e-9, and two dense references differed from each other by as much.
