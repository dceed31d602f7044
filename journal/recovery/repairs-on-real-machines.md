# Why repairs fell behind on real machines

## The questions

With a loss every 10 s, [`tidewell` committed nothing after 21 s](young-cuts-and-placing-on-real-machines.md#losses). Stand-ins with thin links had not shown that, and they have neither real connections nor disks of their own.
Why does a repair not end? Does a restart throw it away, does the job starve it, or is it the disk? And why is the job slow after a restart?

Two sets of 16 virtual machines of 8 cores ran the H-LU of 1,048,576 unknowns, which has as many bytes on each machine as `tidewell` has on 32. It took 103 s when calm. Five machines were cut off, 10 s apart from 11 s on.
Each row is one run, stopped after the losses. [The probes](../../experiments/repair-probes.patch) log every cut and tick. Keepers now log each repair and young cut themselves.

## The trace

| Suspect | Finding |
|---|---|
| The disk | No. It wrote 2 GB/s, and no cut waited over 0.02 s for a sync. |
| Restarts | No. Each repair went on where it had stopped. |
| **Our own pace** | A repair of a few hundred MB got two to four connections, and moved **37 to 80 MB/s.** The heir made new files at 30 to 50 MB/s meanwhile. The few large rounds got more connections, and moved 170 to 340. |
| Its size | Not a few hundred MB for long. An heir has two parts, and up to half of their files' bytes are dead: 0.4 GB at 12 s, and 1.3 GB at 50. |
| **The third copy** | No heir got to make one, as it comes after the repair. Where the others made theirs, cuts waited for it: one took **16 s,** and the next 9.5, against 3 without. |

**The wrong guess** in our stand-ins was that a link is the limit. Here a connection is, so a pace that counts on 48 MiB/s from each got about half of that, and never made up for a stall.

A loss cost about 6.5 s: 0.4 to 1.2 to notice, 0.6 to restart, 1.5 to warm up, and **3.7 of repeated work,** since cuts ran back to back and each waited 2 to 3.5 s for its slowest copy.
Warming is the fetching of copies. All 150,000 waiting tasks ask for their inputs at once, which moves 3 to 5 GB. After that the pace is the calm one, less the lost cores. The heir was seldom the busiest machine.

## The changes

| Set | Build | Repairs, MB/s | Attempts 2 to 5 that committed | A cut takes, s | Millions of tasks saved by attempts 3 and 4 |
|---|---|---|---|---|---|
| 1 | Before | 25 to 100 | 0 | 2.2 | 2.2 |
| 1 | No third copy | 37 to 340 | 0 | 1.8 | 2.5 |
| 2 | And repairs with no pace, and [pending cuts](pending-cuts.md) | 85 to 310 | 4 | 2.6 | 3.0 |
| 2 | And no pace for cuts, while losses are expected | 65 to 300 | 3 | 2.0 | 3.0 |
| 2 | And restored tasks are queued most urgent first | 60 to 245 | 3 | 1.8 | 3.7 |

The sets differ, and single runs are noisy, so only the commits are sure, and that large repairs now keep about 200 MB/s. The order of tasks also took 2 to 3% off a simulated H-LU with two losses, on each of three seeds.
[The third copy](third-copy.md) is deleted. Cuts [have their pace again](#tidewell), since they showed no gain without it.

**Should a job wait for a lost young cut?** After a power cut it must, or it could repeat any amount. But a young cut exists because a machine was lost, about as long ago as the job would now wait.
If that one is still away, and just one more has gone, the job now goes back to its checkpoint at once.

| Not built | Why |
|---|---|
| A ring in place of pairs | It halves what one machine sends, but doubles the chance that two losses at once take a part. |
| Sending only the live records of a file | It would halve a repair, but keepers check whole files by their hashes. |

## Tidewell

One set of 32 × 8, seed 3, with the ten losses of the earlier run. The rows are in the order of running, and all gave the right digest. Other jobs' machines were busy beside the first three.

| Build | Seconds | ÷ 144 | Millions of tasks loaded after losses 1 to 10 | Run again | Last attempt, s |
|---|---|---|---|---|---|
| No pace for cuts | 239 | 1.66 | 2.7, 5.0, 7.6, 10.9, 13.0, 14.8, 16.7, 18.5, 19.6, 21.0 | 8.9 | 137 |
| The same, calm | 146 | | | | |
| 6777516b | 237 | 1.65 | 2.4, 4.3, 6.6, 6.8, 6.9, and 7.0 five times | 25.8 | 135 |
| No pace for cuts | 219 | 1.52 | 4.4, 6.5, 9.4, 12.4, 15.2, 17.9, 20.4, 22.3, 23.9, 25.0 | 6.6 | 118 |
| **As released** | **216** | **1.50** | 4.1, 6.9, 8.9, 10.7, 13.0, 14.7, 15.9, 16.6, 18.0, 19.3 | 10.3 | 115 |
| The same, calm | 142 | | | | |

**Every attempt now saves new work, but the target of 1.35 is missed.** 6777516b was not run calm here. The last two rows also have other changes of that day, to stealing and placing.

- **Commits still stop,** after the second to fifth loss and until the last. In the first run an heir had 1.3 to 4.6 GB to send from the third loss on, at 70 to 250 MB/s, so its repair took 9 to 31 s. No loss took an heir with a young cut's last copy in these runs, which was luck.
  One link cannot send two such parts in 10 s, so that needs smaller repairs, as above.
- **The last attempt is slower than 6777516b's.** It ran 0.27, 0.28 and 0.33 million tasks a second, against 0.37, and the calm run 0.40 on 32 machines. So most of the saved work is given back, and that was not traced.
  Cuts with no pace may be a part of it. So may the heirs, which keep all that they adopt: here they adopt about three times as much. [A later pair](../main-job/last-figures-on-32-machines.md#losses) ran at one pace.
- Without their pace, cuts saved more during the losses, and the job ended no sooner. The simpler rule stays.

## A power cut

`medium` on 16 × 8 lost one machine, with its heir's link held to 300 Mbit/s. Every machine then lost its power, and its unsynced writes, 0.8 s after a young cut was recorded. The job went on from that cut, and gave the right digest.

## With no fault

`medium` on that set took 24.5, 22.4 and 22.3 s with checkpoints, and 20.3, 22.5 and 22.0 without, in turn. That is 7% by the means, and 2% by the medians.
In the large calm run, each of the last three cuts moved 5 to 6 GB, and the job ran at about half of its pace for 6 s. That would be a tenth of its time, so the target of 3% is probably **missed.**
