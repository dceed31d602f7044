# A job's news goes only to its machines

**Problem.** Every keeper mirrored the whole board, and every pulse carried every job's totals. On 250 stand-ins with 100 jobs an idle keeper took
1.4% of a core and the coordinator 0.38, which made about 6 cores for 2,000 jobs.

| Option | Verdict |
|---|---|
| Relays keep the entries of their subtree's jobs | A relay that had left a job's audience would hand an old order to a new child. Reasoned. |
| Orders to all, and only signals to some | Each keeper would still hold and parse every submission. Reasoned. |
| Keepers ask about the jobs whose checkpoints they have | Silence could not be told from "it has ended", and that deletes a checkpoint. Reasoned. |
| The coordinator addresses each job's entries, relays only pass them on, and all get a list of job ids | Chosen |

Control stays level-triggered: a machine that is reached by a new way is sent its jobs whole. News and the list travel apart, so each has a version, and
only a list that is at least as new can end a job. News for over half of the machines goes to all, in one frame.
The next coordinator needs the running orders and totals, and the dashboard its history, so those likely to be elected hear of every job.

| 100 jobs on 500 stand-ins, one run each | Before | After |
|---|---|---|
| All keepers, cores | 22 | 5.6 |
| An idle keeper, % of a core | 2.8 | 0.18 |
| The coordinator, cores | 0.85 | 0.59 |

## The coordinator with 2,000 jobs

`tests/cluster/membership/measure_crowd.py` plays the machines, each with a checkpoint a second, against a real coordinator and etcd.

| Change | Jobs | Cores |
|---|---|---|
| Addressed news, and tallies only when they change | 1,000 | 0.87, of which 57% counted the free machines at each commit |
| No such count, at most 500 commits a second in all, and a rest between looks at the jobs | 2,000 | 0.86 |
| Twice the rest, and totals sent less often, together with the queue that has priorities | 2,000 | 0.84 |

Each is one run on a loaded host. Starting a job among 2,000 costs the coordinator 22 ms. The price of the ration is that each of 2,000 jobs commits every 4 s.
Letting a job's own machine commit was not built: it would move the same writes to 2,000 clients of etcd.
