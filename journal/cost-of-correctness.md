# What the fixes since e7665cb cost

Both commits were built in a fresh sandbox of 32 cores that ran nothing else, and were run in turn, three times each. Every run is listed. `medium` gave b9879c25cf1c831a each time.

| Command | e7665cb | 7eb0077 |
|---|---|---|
| `troth run -- troth-hlu --profile medium`, seconds | 25.67, 24.51, 24.44 | 24.79, 24.52, 24.46 |
| The same with `--machines 8` | 32.74, 31.19, 31.26 | 32.33, 31.71, 31.18 |
| `troth-bench empty`, ns a task | 185, 167, 157 | 213, 203, 171 |
| `troth-bem --seafloor 65536`, seconds | 0.42, 0.40, 0.38 | 0.72, 0.70, 0.64 |
| `kriging 20000`, seconds | 0.52, 0.50, 0.46 | 1.33, 1.30, 1.26 |

The solver pays for [reading exact entries](bugs/solver-blind-check.md). The fixes were not timed singly, so which of them slowed an empty task is not known.
