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
| [`parallel_reduce` of 10^8 squares](loops.md#one-copy-of-each-call), ms | 23, 23, 27 | 92, 81, 87 |
| `troth-bem` on a sphere stretched twentyfold, s | 3.2 | 8.9 |
| `--method patches` with waves | 3.2 | 3.6 |
| A served sphere of 81,920 cells, to its first solve | 5.6 | 10.3 |
| A `smooth` Gaussian on 66,000 points | 4.7 | 13.4 |
