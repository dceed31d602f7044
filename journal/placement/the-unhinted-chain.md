# The unhinted chain

## The questions, written before the machines were started

1. The simulator gives the H-LU with no hints twice the hinted time, and real machines 3.6 times. What is the real last chain made of, and is one machine overloaded?
2. Do the rules that gain in the simulator gain there too?
3. What do the kept rules give on 32 × 8, on the programs that were only timed as well?

Every run below gave the right answer. Real runs of one setting differ by 10%, and those of under 5 s by 20%.

## What the chain was made of

One noisy set of 24 × 4, with 65,536 unknowns, at c341a142.

| | Seconds | GB | Thousand steals | Thousand relayed copies |
|---|---|---|---|---|
| With hints | 11.1, 9.6 | 4.7 | 12 | 0.8 |
| Without | 19.2, 23.4 traced, 18.9 with no checkpoints | 10.4 | 31 | 27 |
| 6777516b with the study's five rules | 14.3, 14.3 traced | 8.1 | 4 | 0.4 |

| The last chain of the traced run: 1,736 tasks | Steps | Seconds | Mean, ms | In `virtual`, at half the size |
|---|---|---|---|---|
| A value crosses | 379 | 4.8 | 13 | 3.1 |
| An input is asked for late | 154 | 4.7 | 30 | 5.2 |
| The task was stolen | 100 | 8.2 | 82 | 25 |
| Queued; running | | 3.8; 1.5 | 2.2; 0.86 | 0.26; 0.21 |

The third row is too large by an unknown part. A stolen task's record names the input that reached its thief last, so its wait includes any for other inputs before the theft.
The hinted chain had 361 crossings of 6 ms and 85 late fetches. **So the crossings are as many, and each takes twice as long.**

No machine was overloaded, the root's included. But they were very unlike. One kernel took 0.22 ms on the best machine, and 0.5 to 1.2 on the worst four. A value took 4 to 7 ms to reach the best, and 14 to 37 to reach those four.
The hinted job keeps its chain off them by `due_soon`. **A job with no places was never surveyed at all,** and the simulator's `virtual` has no such machines. Its new `contended` has:

| Flights of values, ms | Mean | Median | 90th percentile | 99th |
|---|---|---|---|---|
| Real | 9.1 | 4.5 | 20 | 75 |
| `tunnelled`, with `--stall-share 0.05` | 3.7 | 2.8 | 6.7 | 19 |
| `contended` | 7.3 | 3.1 | 20 | 56 |

Its queues are still a third of the real ones, and it charges a spawn nothing.

## The two rules

1. **Noisy machines rest.** The survey and its probe now run in any job whose tasks the runtime sends away. Draws and deals pass over a machine that rests, a chain that is settled there is dealt anew, and a stream leaves at its next spawn.
2. **A burst keeps its links.** The redesign had dropped the study's patience with thieves, since it cost a wavefront on few cores a quarter. It now holds only while the victim is in a burst, and on a slow network, which is where it was measured.

| Seconds; each rule by itself | Neither | Links | Rest | Both | With hints |
|---|---|---|---|---|---|
| **Real,** a second set of 24 × 4: the H-LU of 49,152 unknowns | 18.4, 18.0 | 13.4, 13.9 | 11.1 | **9.4, 10.3** | 8.3, 8.7 |
| `fronts --work 60` | 2.8 | 3.1 | | 2.4 | |
| `traffic --work 20` | 3.5 | 3.6 | | 2.1 | |
| `clustering --work 50` | 4.0 | 4.8 | | 4.3 | |
| `endgames --work 100` | 2.6 | 3.0 | | 2.8 | |
| `catalogue --work 1` | 0.64 | 0.48 | | 0.46 | |
| **`contended`,** 24 × 4: the H-LU of 32,768 | 8.95 | 7.29 | | 6.38 | 5.26 |
| 32 × 8: `clustering --work 100` | 14.2 | | 13.0 | 10.8 | |
| `endgames --work 100` | 3.32 | | 2.93 | 2.82 | |
| `fronts --work 60` | 3.60 | | 3.26 | 3.20 | |

These are of [the form with switches](../../experiments/unhinted-chain.patch). Its links were patient on any victim, and in the real runs a machine that rested stole nothing.
It sent a chain that left a resting machine to one drawn afresh each round, which tripled `clustering`'s bytes. Dealing it anew, once, takes that to 9.7 s with the bytes of before.

## On 32 × 8

A third set, which was quiet, with 131,072 unknowns. The builds took turns. The new one differed from the kept rules only in its test of a burst.

| | c341a142 | With both rules | With 16 direct readers and joining too |
|---|---|---|---|
| Without hints, s | 20.4 | 19.1, 17.9 | 17.3 |
| GB; million packets | 29.9; 2.1 | 29.9; 2.2 | 27.8; 1.9 |
| With hints, s | 8.3 | 8.1 | |
| Ratio | 2.5 | **2.3** | 2.1 |

**The target of 1.5 is missed, and on quiet machines the rules gain only a tenth.** Workers still wait for values for 75% of their time. `virtual` gives 9.6 s and 26 GB, so it is still twice too quick here.
The job moves 2.4 times the hinted one's bytes, where the study's patch moved 19 GB on a noisy set. That is the likeliest next cause, but this run was not traced.
Dealing is not what adds them: with no kernel dealt, `virtual` moves 25.4 GB, and 23.9 with joining and twice the grain too, in the same time.

A fourth set was noisier, and the new build had the kept rules. These are single runs, in turn. Nobody tuned on the last six, but the rule for streams was written with `rivers` in view, and tried on it once in the simulator.

| Seconds | c341a142 | With both rules | The work ÷ 8 cores ÷ that |
|---|---|---|---|
| The H-LU without hints | 39.7 | **19.9** | |
| With hints | 10.1 | 9.1 | |
| Ratio | 3.9 | **2.2** | |
| `radiation --work 500` | 6.8 | 6.9 | 9.1 |
| `rivers --work 200` | 14.5 | 6.6 | 3.8 |
| `cholesky --work 500` | 8.1 | 7.9 | 8.1 |
| `joins --work 300` | 9.9 | 8.4 | 4.5 |
| `particles --work 150` | 9.2 | 5.6 | 3.2 |
| `treaps --work 4` | 2.1 | 1.6 | 0.3 |

None reaches a gain of 16. `rivers` sent twice the packets, and `joins` a quarter more bytes.

## What did not help, and wrong guesses

| Trial | Real H-LU, against 9.4 to 10.3 | `contended`, 65,536 unknowns on 32 × 8 |
|---|---|---|
| Homes serve 16 readers directly, and not 8 | 9.5 | 9.6 against 10.4. It breaks the bound on copies. |
| And small families join the sibling that reads them | 9.3 | 9.3 against 9.9. One shape only. |
| Families of 2.4 round trips are sent, and not of 6; of 15 | 9.0; 10.4 | 10.1 against 10.4, for 15 |
| Rest from 1.1 times the quiet machines' noise; from 2.5 | 9.7; 10.9 | 11.6 against 10.4, for 2.5 |
| Links wait for 30 trips | 11.0 | |
| Resting machines steal like any other | 10.9 | |
| Brief tasks that spawn run ahead of their rank | | 10.9 against 10.3 |
| A parent keeps no large child | | 10.7 against 9.9 |

- **Wrong guess: that late homes or senders that ask were what the redesign had lost.** The study's timed patch had neither. They are still not built, and late fetches are now 13% of the real chain and a third of the simulated one.
- **Using only as many machines as the work needs** was not built. In `virtual` 5 machines are as quick as 32 at 32,768 unknowns, but at 131,072 a dozen would each move over 200 MB/s.
- Either test of a burst alone, the usual load or the time of being busy, left the wavefront on 8 × 2 under its bound of five times one machine. A burst of 10 trips passed, but cost the H-LU a tenth.

## What still misses

- The first ranking comes after 0.4 s, and what has been dealt by then stays. So `alignment` and `task-bench` gain nothing in the simulator, where a loop takes no time. Nor does a coroutine move once it has begun.
- A relay may be a machine that rests.
- The probes add 400 packets a second to each machine of 8 cores.
