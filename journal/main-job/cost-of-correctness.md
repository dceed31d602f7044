# What the fixes since e7665cb cost

Both commits were built in a fresh sandbox of 32 cores that ran nothing else, and were run in turn, three times each. Every run is listed. `medium` gave b9879c25cf1c831a each time.

| Command | e7665cb | 7eb0077 |
|---|---|---|
| `troth run -- troth-hlu --profile medium`, seconds | 25.67, 24.51, 24.44 | 24.79, 24.52, 24.46 |
| The same with `--machines 8` | 32.74, 31.19, 31.26 | 32.33, 31.71, 31.18 |
| `troth-bench empty`, ns a task | 185, 167, 157 | 213, 203, 171 |
| `troth-bem --seafloor 65536`, seconds | 0.42, 0.40, 0.38 | 0.72, 0.70, 0.64 |
| `kriging 20000`, seconds | 0.52, 0.50, 0.46 | 1.33, 1.30, 1.26 |

The solver pays for [reading exact entries](../bugs/solver-blind-check.md). The fixes were not timed singly, so which of them slowed an empty task is not known.

## After the later fixes

The same method, on a busier host: the sandbox's cores waited 8 to 304 s for it in each round. The digests were the same. The ranges overlap, but one machine's `medium` was slower in all three pairs.

| Command | e7665cb | 6997f19 |
|---|---|---|
| `medium`, seconds | 25.21, 24.90, 27.00 | 25.63, 31.66, 29.01 |
| The same with `--machines 8` | 33.33, 37.30, 35.04 | 35.66, 37.17, 32.17 |
| `troth-bench empty`, ns a task | 199, 203, 238 | 245, 194, 212 |
| `troth-bem --seafloor 65536`, seconds | 0.48, 0.44, 0.83 | 0.73, 0.67, 0.70 |

The CPU time of a whole round did not change: 1,817, 1,802 and 1,781 s against 1,800, 1,810 and 1,785.

`medium` on one machine was therefore timed again, at a03ecd0, in six pairs. Its time follows the wait for the host. In the two pairs with none, the fixes cost 1%.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| e7665cb: seconds, and core-seconds of waiting | 25.05, 1 | 25.02, 1 | 25.28, 10 | 30.68, 145 | 26.77, 52 | 29.12, 100 |
| a03ecd0 | 25.25, 1 | 25.32, 0 | 29.37, 99 | 29.73, 105 | 30.59, 120 | 29.92, 115 |

## After the last fixes

Four pairs on a quiet host, with the same digest each time.

| Command | e7665cb | d4a784b |
|---|---|---|
| `medium`, seconds | 25.10, 24.57, 24.34, 24.22 | 25.29, 24.89, 24.96, 24.89 |
| `troth-bench empty`, ns a task | 185, 185, 176, 169 | 226, 199, 199, 199 |

## Every cost, at 4e8ca06

Times are against e7665cb, from the runs above. Those marked CPU are single runs on a loaded machine.

| Where | Cost |
|---|---|
| `troth-hlu --profile medium` | On one machine 24.9 s against 24.5, over four pairs. On eight stand-ins 2%. |
| An empty task | 199 ns against 180, over four pairs |
| `troth::hmatrix`, unless the kernel is `smooth` | `kriging 20000` takes 1.30 s against 0.50, and `kriging 100000` ten times the CPU |
| `troth-bem`, up to 65,536 unknowns | 0.70 s against 0.40 at that size. At 131,072 its CPU is unchanged. |
| `troth-bem --method patches` | 47% more CPU at 131,072 unknowns, and 72% more at 524,288 |
| Availability | With no majority, results can be read only from stopped folders. A job whose matching machines are all down waits for them. |
| Mixed processors | A program that picks its own kernels uses only one kind of machine |
| Commands | `submit` takes two more round trips, one more write to the catalog, and four more syncs on each machine that keeps its inputs. Each answer about an ended job takes a read. `forget` reads the copies that would remain, and `jobs --json` and `status --json` fetch every long result. |
| The catalog | On one machine each write is synced twice. With a site's etcd the coordinator syncs a file after each. |
| A job's start and end | 5 ms to search a program of 6 MB for kernels. Two more passes over a result, whose copying waits until every machine has checked its program. One more call to each machine that has it. |
| Checkpoints | Each waits for the disk. Tasks go on meanwhile. |
| Restores | Records and large blocks are read two or three times, and replays take turns when memory is short |
| A socket, or a file to both read and write, that is open at `troth::run` | With one worker in each node, the job uses one core of each machine |
| Loops | A call for each index, so tiny bodies are no longer vectorised across indices |
| Memory | A sender that gets an eighth of a budget ahead of its receiver waits a round trip. Budgets under 256 MiB have no huge pages. While nothing is freed, held producers [take a little](../../docs/programs/memory.md#near-the-limit) of the last quarter of the budget. |
| Printing after `sync_with_stdio(false)` | A system call for each `<<` |
