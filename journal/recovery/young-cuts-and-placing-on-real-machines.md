# Young cuts and placing by chains, on 32 real machines

## The questions, written before the machines were started

The simulator is fitted, and stand-ins have no round trips, stalls or disks of their own, so neither can answer these.

1. Does `tidewell` keep its pace with a machine lost every 10 s, and does every attempt save new work?
2. Does a job outlast a power cut on every machine, just after a young cut?
3. What do 32 machines gain over one on the programs that nobody tuned on, and what is left of the unhinted H-LU's gap?
4. Has the hinted job's time or memory changed?

One set of 32 virtual machines of 8 cores, at commit 33f3b44d. It was very noisy: `tidewell` takes 118 s on a quiet one. The builds took turns, every run is listed, and every answer was right.
The noise used up the time, so the second question is not answered, nor the gain over one real machine.

## Losses

`tidewell`, seed 3. The same ten machines, drawn at random, were cut off for good 10 s apart from 11 s on. One run each, with 33f3b44d first.

| | Calm, s | With losses, s | Ratio | Tasks run again |
|---|---|---|---|---|
| 6777516b | 203.9 | 309.1 | 1.52 | 15.5 million |
| 33f3b44d | 195.4 | **360.3** | **1.84** | 9.9 million |

| Millions of tasks loaded after loss | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 to 10 |
|---|---|---|---|---|---|---|---|---|
| 6777516b | 2.50 | 4.10 | 4.19 | 4.26 | 4.26 | 4.26 | 4.26 | 4.26 |
| 33f3b44d | 2.18 | 3.79 | 4.89 | 5.30 | 6.02 | 6.11 | It waited for 38 s | **3.79** |

**The target of 1.35 is missed, and this run was slower than the old code's.** Three things went wrong.

1. **Nothing committed after 21 s.** Every later cut was young, so for 50 s some repair was always unfinished, although little had been saved by then. The seventh loss took a part's last young copy. It was the machine halfway round from the third, 40 s earlier.
   The job waited for it to return, and then went back to the commit. So all that young cuts had saved was undone.
2. **Young cuts saved little.** The first attempt saved 2.2 million tasks, and the third to sixth 1.1, 0.4, 0.7 and 0.1. The old code repeated only 1.5 million a loss, although it saved almost none, so part of that is the job's slow pace after a restart.
3. **The last attempt took 250 s, against 206,** for the same work on the same 22 machines. It keeps a third copy for two minutes, and cuts more often. The set's drift may also explain it.

None of these was traced, since keepers log neither a repair nor a young cut. [That has since been done.](repairs-on-real-machines.md)
A loss was noticed in 0.75 to 1.05 s, and every node ran again 0.6 to 1.1 s later.

**A wrong guess:** that stand-ins with thin links model this. There every attempt saved most of its work, with a loss every 4 s.

## No hints

*Before* is ddf6ddce, or 6777516b for the H-LU. Times are the job's seconds. Nobody tuned on the first six. The last column is the largest share of the workers' time, by the job's report.

| Program | Before | Now | The work ÷ 8 cores ÷ now | Mostly |
|---|---|---|---|---|
| `radiation --work 500` | 24.6 | 15.0 | 4.2 | Waiting for values |
| `cholesky --work 500` | Over 35 | 16.4 | 3.9 | Idle beside queued tasks |
| `joins --work 300` | 20.2 | 16.8 | 2.2 | The same |
| `rivers --work 200` | Over 35 | 26.0 | 1.0 | Waiting for values |
| `particles --work 300`, whose chain is 5.7 s | Over 35 | 30.0 | 1.2 | Its chain, and values |
| `treaps --work 4` | 3.8 | 2.9 | 0.2 | Idle beside queued tasks |
| `tree-search --seconds 4` | 65.4%, with 1.1 million steals | 67.9%, with 0.3 | | Tasks |
| UTS T3L | 3.1, 4.3 | 2.9, 2.9 | | Idle beside queued tasks |
| The H-LU of 131,072 unknowns | 56.1, 52.9 | 47.6 | | Waiting for values: 79% |

Every program gains, and **none is near its target.** These sizes are a quarter of the 2,000 core-seconds that the target names, or much less. The simulator gives `cholesky` 3.9 s at this size, so it is four times too kind for such a set.
The unhinted H-LU takes 3.6 times the hinted one's 13.3 s, and 6777516b's 3.8 times its 14.4.

## The hinted job

| `tidewell`, calm | 6777516b | 33f3b44d |
|---|---|---|
| Seconds | 203.9 | 195.4 |
| Million packets | 13.4 | 15.3 |
| Peak, GB | 57.6 | **59.2** |
| The most copies that a home sent; its most operations | 31; 622 | 18; 161 |

The time is the same within the noise. Memory has grown by 3%, and at 131,072 unknowns by 9%, from 6.9 to 7.5 GB. The hot value is still over its bounds of 16 and 128.
By its report, the workers spent 24% of their time in tasks, 4% in the runtime, 21% waiting for values, 9% behind the chain, and **42% idle beside tasks that were queued elsewhere.**
