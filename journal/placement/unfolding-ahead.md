# Unfolding the H-LU ahead, and what else its hints can do

[The design](../scale/scale-and-segments/unfolding-ahead.md) was shelved once. This entry is about landing it, and about the search for a shorter chain afterwards.
Unless stated, a figure is one run of `troth-hlu-sim --cluster virtual`, which checks the digest. Differences under 3% are chance.
The new build ran with the survey of machines off, except where the table says otherwise; 4e8ca06 ran with it on.
*The model* is [a list scheduler](../../experiments/hlu-chain/README.md) of the known graph. Nothing here ran on real machines.

## It was slower after a loss

    troth-hlu-sim --cluster virtual --machines 16 --workers 8 --checkpoints --checkpoint-ms 300 --lose-at-us 1.3e6 -- --unknowns 32768

| Build | Seconds | Peak heap, MB | The heir's files, MB; its tasks | Its load, s |
|---|---|---|---|---|
| 4e8ca06 | 2.85, 2.87 | 88 | | About 0.2 |
| Looking 2,048 rows ahead, with the survey | 3.38, 3.50 | 155 | | |
| The same without | 3.18, 3.18, 3.17 | 109 | 49; 9,100 | 0.50 |
| **512 rows**, with the survey | 2.96, 3.06, 2.99 | 107 to 131 | | |
| The same without | 2.89 | 92 | 29; 3,400 | 0.31 |

I first suspected that settled places all went to one heir, and then the restore's claims, which take 0.04 s. A timeline showed two other causes.

1. **What is unfolded is saved.** A block assembles its leaves when it is opened, so the checkpoint was nearly three times that with no lookahead. Loading reads each byte about seven times,
   since it passes over a file more than once and reads ahead of every block. Looking ahead by one panel is the cure.
2. **The survey dropped good machines just after the restore,** and crowded the rest. That is the peak. Its clock starts before the load, so it probably takes the load for idleness. That was not tested apart.

| 32 × 8, no loss, seconds | 4e8ca06 | **512 rows** | 1,024 | 2,048 |
|---|---|---|---|---|
| 65,536 unknowns | 3.19 | 2.84 | 2.89 | 2.87 |
| The same, `noisy` | 3.68 | 3.22 | 3.16 | 3.16 |
| 262,144, `noisy` | | 12.40 | 12.27, with large blocks assembled early | 12.39 |

At 65,536 it has 26% fewer tasks and 25% fewer packets than 4e8ca06, for 1.5% more bytes and 0.3% more work.
On one busy host, at 131,072 unknowns on 1 × 32, 4 × 8, 8 × 4 and 16 × 2 in turn, the four real runs took 1,458, 1,463 and 1,483 s of CPU before, and 1,465, 1,509 and 1,467 after.
Their wall times, 71, 77 and 84 s against 78, 87 and 80, followed the host's load and say nothing.

## Machines of one core

With `--workers 1 --packet-cpu-us 160`. The simulator puts 4e8ca06 at 1.46 to 1.48 times 0.2.0, and real machines gave 1.44.

| Machines; unknowns | 0.2.0, s | 4e8ca06 | Tiles of 256 | **Tiles of 128** |
|---|---|---|---|---|
| 128; 32,768 | 9.42 | 13.94 | 7.17 | 7.05 |
| 128; 65,536 | 19.44 | 28.36 | 16.98 | 13.45 |
| 64; 65,536 | | | 17.87 | 15.76 |
| 128; 262,144, in the model | | | 48.8 | 37.2 |

The shelved patch had chosen 256 at 32,768 unknowns, and I believed it until the larger size. These lost or tied at 32,768, against 7.17: the diagonal tile on two or four machines (7.23, 7.15),
far solves on machines of their own (7.59, 7.69), both (7.03), and near solves beside their sums (7.36). Wide strips of 2,048 gave 6.99, but 16.7 against 13.45 at 65,536.
Four fifths of the chain is in queues. A third of the packets carry only releases and news of relays, which no hint can change.

## Machines of many cores

The strips ignored the cores. Now they have 16 rows for each, in the cases where that loses on neither network.

| The model, 262,144 unknowns; slow network, fast network, s | 256 rows | 512 | 1,024 |
|---|---|---|---|
| 16 × 16 | **9.12, 3.74** | 8.08, 4.43 | 9.51, 7.07 |
| 16 × 32 | 8.51, 3.42 | **6.55, 3.43** | 6.41, 4.02 |
| 16 × 64 | 8.32, 3.33 | 6.36, 3.31 | **5.44, 3.33** |

The simulator agrees on the slow network. At 32,768 unknowns, 12 × 32 went from 1.36 s to 1.17, and 12 × 64 from 1.39 to 1.09, with a fifth and two fifths fewer bytes.

## What did not shorten the chain on 32 × 8

At 262,144 unknowns the last chain of 11.5 s runs for 2.6, queues for 2.1, and spends 6.3 in 2,048 crossings, which is two a strip. Late fetches are 0.4 s, most of them after a split.
So the best possible unfolding would gain 3% more, or up to 9% with stalls.

| Trial | Result |
|---|---|
| Priorities inherited along the real edges, in the model | 9.75 s against 9.86 |
| One crossing a strip: both last tiles with the pivots, and the older tiles on the other machine | 3.18 against 2.84 at 65,536: the queues take back more than it saves. With twice the jitter, 1.86 against 1.94 at 32,768. |
| Only W's last tile there | 3.07 against 2.84 |
| About 25 other divisions of a strip, and far blocks kept by their columns, in the model | None gained over 2% with 0.6 to 0.8 ms of jitter. With 1.8 ms, those that cross once gained 12%. |
| One crossing, and values for distant readers passed on by another machine at no cost, in the model | 10% less, as an upper bound. Not built. |
| A near band of 256 or 512 rows, `noisy` | Half the late fetches and more crossings: 3.29 and 3.22, against 3.22 |
| Assembling large blocks when they are opened | No change |
| Summing older terms before the newest rank test | Not built: by the trace it is under 1% |

The one-crossing rule is the one to try again if bytes come to cost less CPU: with free bytes the model gives it 10%.

## 8 × 4 on one host

Hints are not the cause of its 1.46 times the bound. With free messages the model takes 1.10 for `medium`, and 1.06 with wide strips of 1,024. The rest is CPU for bytes and messages.
Of some 25 placements, only those with strips of 512 rows or more moved over a tenth fewer bytes than today's 13.1 GB, and they lost as much to idleness.

| `--cluster ethernet --machines 8 --workers 4 --latency-us 60 --byte-cpu-ns 2.5 --packet-cpu-us 15` | Seconds | GB |
|---|---|---|
| 65,536 unknowns: 4e8ca06 | 5.55 | 4.1 |
| **Now** | 5.45 | 4.1 |
| Narrow strips of 512 | 5.79 | 4.0 |
| No placed task is lent | 5.73 | 3.1 |
| Only those that read under 16 kB are | 5.49 | 3.4 |
| 131,072 unknowns: **now** | 10.10 | 9.7 |
| Wide strips of 1,024 | 10.34 | 10.4 |
| Strips of 512 and 2,048 | 10.27 | 9.3 |

Lending is a quarter of the bytes. Lending only light tasks saves most of those at about the same time, and should gain where a byte costs more than it does here.
