# Why a job stops saving while losses keep coming

## The problem

On 32 real machines, with one destroyed every 10 s, `tidewell` saved no new work in its last four attempts. Restarts took under a second.
Two of those attempts committed 8 s after they began, with almost nothing in the checkpoint, and two committed nothing. The repair of lost copies was suspected, but nobody had traced it.

## The reproduction

`bench/losses.py` runs a job on stand-ins in network namespaces, destroys one each period, and notes when each part's index appears on each disk. So it needs no probes, and runs on any release.
Its usual job holds a fixed number of MiB on each machine and renews 10 MiB a second in all. It spares a machine that has some part's last copy, as chance mostly does among 32.

6777516b, on twelve stand-ins that shared four cores of a busy host, with a loss every 5 s. Times are seconds from the attempt's beginning, and each row is one run.

| Live MiB a machine; each link | Running | First cut, listed by the first machine | By the last | The repair ends | Tasks that attempts 2 to 5 loaded |
|---|---|---|---|---|---|
| 100; 200 Mbit/s | 0.2 to 0.3 | 0.9 to 1.0 | Never, and 10.0 once losses stop | Never, and 9.8 | **1267, 1267, 1267, 1267** |
| 100; no limit | 0.1 to 0.2 | 0.9 to 1.0 | 2.6 to 2.8 | 2.4 | 1271, 1361, 1453, 1541 |
| 20; 200 Mbit/s | 0.1 to 0.3 | 0.9 to 1.1 | 2.3 to 3.1 | 2.2 to 2.9 | 295, 369, 447, 515 |

The first row is `python3 bench/losses.py --calm 15`.

## The trace

1. The heir loads its own part and the lost machine's. Its partner was the lost machine, so it gets a new one, which has no file of either.
2. When its nodes start, `Attempt::on_started` gives both parts to the `CheckpointCopier`. That is 200 MiB over one link, or 8.4 s at 200 Mbit/s, beside the job's own traffic.
3. The first cut comes at 0.9 s, and every other machine lists and copies its part at once. The heir's part lies behind the repair in the copier's one queue. It is not even listed until 0.2 s after the repair.
4. No second cut begins until the first is settled. So **the commit at 10 s has the work of the first 0.7 s.** That is the nearly empty checkpoint of the real machines.
5. A loss before then ends the attempt. The next one's `keep_only` deletes every file that no whole part lists, so the repair starts again from its first byte, and the new loss adds another.

So an attempt saves something only if it outlasts the repair, and saves what it did meanwhile only if it outlasts one more cut too.

**Taking the new part out of that queue would not help.** It names nearly all of the old files, and a partner lists a part only once it has every file.

**The pace binds even on a fast link.** The second row's 2.4 s is 200 MiB at the floor of 96 MiB/s. A larger repair is paced to take 4 s.

**A loss of the heir** before its repair sent the job to its root, in the first run that allowed it (`--heirs`, eight stand-ins, the second loss).

## What came of it

[Cheaper cuts](cheap-cuts.md) mend none of this. [Young cuts](young-cuts.md) count before old files have a second copy, and let those outlast their attempt. [A third copy](third-copy.md) is for the heir's loss.
