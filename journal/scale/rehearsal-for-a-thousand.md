# A rehearsal for a thousand machines

## The questions, written before the machines were started

Stand-ins share their cores and pay nothing for a packet, so they cannot answer these. The machines have one core and two nodes each.

1. Does every stage of `bench/scale/many-machines` run as written, and how long does each take?
2. What share of the cores does one connected job keep, with and without a machine falling silent every 10 s, and where does the rest go?
3. Does a second machine for the last groups gain anything, once their packets cost CPU?
4. Do a hot value's bounds hold for one large system?

## The answers, on 64 machines

Each is one run, in this order, and every finished one was right. The middle eight tenths of the machines took 6.3e8 to 7.7e8 steps a second, and the slowest 4.2e8.
The build had not yet got that day's work on stealing and on pending cuts. 6777516b was not run beside it, for lack of time.

| Stage | Seconds | Efficiency | Target, on 1,000 | |
|---|---|---|---|---|
| A job's start | 0.2 to 1.1 | | 2 s | |
| 256 KiB to 8,000 readers | 0.074, 0.109, 0.056 | | 2 × a plain broadcast | That took 0.040 to 0.180, with a median of 0.055. The home sent 14 copies and served 93 operations at most. |
| 256 × 16,384, with a second machine for the last groups | 140.1 | 74% | | 32 moves |
| The same without | 136.3 | **76%** | 88% | 26 moves |
| The lopsided tree, of 60 s a core | 88.8 | **68%** | 85% | |
| Half of that, with a machine silent every 10 s | 66.9 | **45%** | 70% | |
| 3,072 × 2,048 | 57.7 | 80% | 80% | |
| One system of 131,072 | **Cancelled at 54** | | | It had moved 18 GB. So the fourth question has no answer. |

- **The tree** has 3,840 s of work in its nodes. Its processes took 4,675 s of CPU, of the 5,680 that the cores had. Its tasks last 6 µs on average, so the first gap is the cost of each task.
  The job that measures the machines gets only 92% of a core too, beside the tunnel and two keepers.
- **A loss** was given up after 1.5 s the first time, and then 0.85 to 1.0. The next attempt ran 0.7 to 1.2 s later, from a cut that had committed 0 to 1.4 s before the silence. So 10 s did 69% of what they did with no loss. No healthy machine was given up.
- **The pauses** were 13 in 300 s, and up to 0.75 s. That alone took away the quick give-up until the first loss. A thousand machines will have longer ones, so there a limit is now allowed up to 2.3 s, which still beats their links' own.

## The last round

Machines were idle from 108 s on, and half of them from 121. We expected 5% from giving an idle machine to each group that would end last, by a final cut and a restart on two.
On four stand-ins the fifth of five systems then took 17 s, where the others took 22 to 26. On real machines the job took 3% longer, which is within the noise.
[The patch](../../experiments/widen-last-groups.patch) is shelved, and **the last round still idles half of the machines.**

[The moves to a quicker machine](../../experiments/move-to-quicker.patch) are deleted. [Their own figures](slow-groups.md) showed a gain only where speeds differ by three times, and a loss where they change.

## Batches

A group costs the dispatcher 4 ms, and its machine three waits for a plan, of up to 0.3 s each on 1,000 machines. A batch now lasts 16 ms for each machine, so that the dispatcher takes a quarter of a core.
The last ones shrink only to an eighth of that. A lone machine no longer waits to be told that its group has ended. **Batches grow only from 250 machines up, so the rehearsal did not test them.**
The wait for a layout stays, since it is what keeps a group that was stopped early from running twice.

## The coordinator

`measure_crowd.py 2000`, on four cores of a very busy host, one run each, both under `perf`:

| | Cores | Its time for a submission, ms | A silent machine is down after, s |
|---|---|---|---|
| c341a142 | 0.87 | 39 | 5.5, 6.4 |
| Now | **0.67** | 22 | **3.6, 4.0** |

| In the first profile | Change | In the second |
|---|---|---|
| Parsing tallies and taking them in, 27% | A routine tally goes every 1 + jobs / 200 ticks. The script's machines follow that rule too. | 7% |
| Counting the machines that are up, at each commit, 5% | Once for each change | None |
| Copies of the record, 5% | One fewer | Under 3% |
| A census at every report, 31% of a simulated start of 1,000 machines | The rest between looks counts the machines too | Not measured again |

Real tallies, reports and shares now leave out their defaults too, which the script's always did. What is left is the 490 commits a second, at about 45%, and the look at every job, at 26%. The aim of 0.5 is **missed**.
