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
