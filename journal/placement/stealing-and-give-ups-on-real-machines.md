# The new stealing and the quick give-up, on 32 real machines

## The questions, written before the machines were started

The simulator is fitted, and stand-ins have no round trips or stalls, so neither can answer these.

1. Does the new stealing gain on real machines what it gains in the simulator, and does the hinted H-LU lose anything?
2. Do real machines' stalls let the quick give-up come into force, and does it then give up a healthy one?

One set of 32 virtual machines of 8 cores. It was noisy: `medium` took 23 to 28 s, where quiet sets take 15. Each row's builds took turns, every run is listed, and every answer was right.
*Before* is 6777516b for the H-LU. For `troth-bench` it is 0e487d53, which has the same stealer and the new programs. Times are the job's seconds.

## 1. Stealing

| The stealer as it is now, at 89dad997 | Before | Now |
|---|---|---|
| UTS T3L, a task for each node | 1.77, 5.51, 9.26 | 3.45, 1.45, 1.45 |
| `tree-search --seconds 4`, efficiency | 67.5, 67.9, 68.1% | **64.9, 65.0, 64.5%** |
| `cholesky --work 200` | 5.84, 7.57, 7.51 | **7.94, 10.44, 6.23** |

- **T3L gains, and is steadier.** One machine took 7.08 and 6.82 s earlier in the visit, so by medians 32 gain 4.8, where they gained 1.3. The worst run gains 2.0, and the old stealer's best beat it.
- **`tree-search` lost three points in every pair.** It steals 1.2 to 1.5 million tasks, where it stole 0.6. The simulator showed no change, and the cause was not traced. That is the first thing to find.
- **`cholesky` may have lost,** but three runs on this set cannot tell.

| Its first form, at 9765afad or, with the cheaper cuts too, 4d4db213 | Before | Then |
|---|---|---|
| `medium` | 23.5, 25.8, 25.5 | 23.2, 27.7, 25.0 |
| `tidewell` | 162.0 | 157.0 |
| The H-LU of 131,072 unknowns with no hints | 51.7, 32.7 | 48.8, 38.0 |
| UTS T3L | 2.85, 7.33, 3.74 | 2.80, 5.35, 3.83 |
| `tree-search --seconds 8`; `--seconds 4` | 67.5, 65.9; 64.3, 64.8, 64.1% | 64.6, 63.4; 62.8, 62.9, 62.6% |
| `radiation`, `cholesky`, `joins` and `rivers`, each once with `--work 200` | 7.3, 6.5, 12.9, 15.2 | 6.9, 8.1, 14.8, 10.5 |

The first form gained nothing on T3L, since any brief lull cost a machine its standing. The hinted H-LU shows no change beyond the set's noise. Its calm runs were not repeated with the final form.

## 2. The quick give-up

Three clusters worked for 126, 304 and 86 s. They had 2, 3 and 2 pauses of 0.45 to 0.6 s, ended with limits of 0.75, 1.2 and 0.75 s, and had no false alarm. That is under nine minutes, and not an hour.

One machine was cut off 14 s into `medium`. The fault took up to 0.4 s to be applied, and times are from the start of that.

| In the order new, old, old, new | 6777516b | 89dad997 |
|---|---|---|
| Until the attempt ended, s | 1.83, 1.68 | 0.78, 0.84 |
| Until the next ran | 2.02, 1.89 | 1.00, 1.12 |
| The job | 19.9, 21.0 | 18.7, 18.7 |

**A wrong guess.** Stand-ins with stalls of half a second had no limit before their first loss, so we expected none here. Real machines' stalls seldom hold up a keeper's heartbeat, and both losses were met quickly.

## Beside them, on one host of 32 cores

In turn, three runs each, with the right digests. The host had other tenants.

| | 6777516b | 3ca3c407 |
|---|---|---|
| `medium` on 1 × 32, s | 25.1, 24.9, 24.1 | 24.9, 24.8, 25.0 |
| On 8 × 4 stand-ins | 32.6, 31.7, 30.3 | 31.2, 30.3, 30.3 |
| `small` with no hints on 4 × 2, s | 6.57, 6.51, 6.21 | **6.67, 6.63, 6.79** |
| `tree-search --seconds 3` on 8 × 4 | 77.8, 78.4, 81.6% | **77.4, 77.2, 77.4%** |
| `empty` on 1 × 8, ns | 154, 210, 152 | 233, 181, 174 |

The hinted job has not slowed. The two with no hints have, by 1 to 2%. `empty` is too noisy here to judge, and needs timing again.
