# The main job with every change together

**Question.** The quiet machines, unfolding ahead, the lanes, the cheaper waits and the younger cuts were each timed alone, on other sets or in the simulator.
Do they add up at full size, beside 4e8ca06 on one set of 32 × 8, with a seed that nobody tuned on? Does any run restart with no fault? And what does a destroyed machine now cost?
Only real machines have the stalls that decide those.

**Runs.** One set, seed 27183, at d31be8f, in the order of the rows. Each version had its own keepers on the same machines. Every digest is the checker's.

| `tidewell` | Seconds | GB moved | CPU, s | In tasks, s | Peak, GB | Attempts |
|---|---|---|---|---|---|---|
| New | 150.1 | 220 | 11,840 | 10,222 | 56.3 | 1 |
| 4e8ca06 | 190.4 | 248 | 10,921 | 9,915 | 59.4 | 1 |
| New | 159.3 | 219 | 12,114 | 10,388 | 56.4 | 1 |
| 4e8ca06 | 185.7 | 247 | 10,796 | 9,828 | 59.6 | 1 |
| New | 163.0 | 222 | 12,366 | 10,473 | 56.9 | 1 |
| 4e8ca06 | 206.3 | 251 | 10,996 | 9,988 | 59.7 | 1 |
| New, with a machine destroyed at 58 s | 191.7 | 237 | 13,022 | 10,545 | 55.0 | 2 |

`medium` took 20.8, 19.4 and 17.6 s against 21.9, 19.7 and 21.8, with a fifth to a quarter more CPU.

**They do not add up.** The pairs give 0.79, 0.86 and 0.79. The quiet machines and unfolding ahead had given 0.75 and 0.80 by themselves, on a quieter set, with no more CPU than 4e8ca06.
So the polling worker, the lanes, the cheaper waits and the younger cuts show no gain here together, and one of them may cost. We had expected about 0.7. They were not switched off one at a time, which is the next question.
The polling worker is the first suspect: CPU outside tasks rose by about 700 s, and these machines' tunnels use their own cores. More frequent checkpoints are the second.

**Stalls.** The logs of all four new runs name stalls of half a second or more, and many end with "a connection stalled, and a new one works". So some of them are a connection's, and not the path's.
None ended an attempt, but nor did any of 4e8ca06's on this set, so these runs prove nothing about restarts.

**The loss.** Detection took 2.3 s and the restart 1.5 s, and the cut happened to be as young as the loss. Yet the run was 29 to 42 s longer than the others. It had no partner in turn, and the set was slowing,
so some of that is drift. The rest lies after the restart, and was not traced. Cold copies, the lost machine's places and a ranking that starts afresh are the candidates.

**The remote wait** fell from 8.4 to 3.5 µs over loopback, but only from 19.6 to 16.2 on 8 real machines, although its bytes halved. There, three quarters of the CPU is outside tasks. It was not profiled.
