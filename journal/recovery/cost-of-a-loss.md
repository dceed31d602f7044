# What a loss costs one large job

## The problem

One H-LU on ten stand-ins, with one killed every 10 s and a new one 4 s later, should take 1.15 times as long as with no fault, and 1.35 if they fall silent.
4e8ca06 took 1.33 and 1.66. With [final cuts](giving-way.md) and [eviction](../memory/eviction.md) in, `goodput.py` gave **1.64 and 1.89**, at 65,536 unknowns on five cores.

## Where it goes

From timestamps in the keepers and nodes, and `perf`, late in that job. The ten stand-ins share the five cores, so all CPU is time.

| Step | Seconds | Now |
|---|---|---|
| Detection, of a killed machine; a silent one | 0.03; 1.55 | |
| The order, the layout and new processes | 0.2 | |
| Survey the files. The heir, with two parts, is the last. | 0.16 to 0.27 | 0.1 to 0.14 |
| Rebuild values and tasks | 0.14 | 0.03 |
| Claims, and queueing the tasks | 0.12 | |
| Repeat the work since the cut, which commits after 0.3 s | 0.85 | |
| Warm up: page faults, reading back, and fetching copies again | About 0.5 | |
| Seven checkpoints in each 10 s, where a job with no fault makes one | About 0.8 | |
| A second restart, for the new machine | About 1.5 | Only after the first loss |

## What was changed

| Change | What it did |
|---|---|
| A job that keeps losing machines grows only if that pays before the next loss, which brings the newcomers anyway | 8 attempts for 6 losses, where there were 12 |
| From the second loss, the interval is at most √(2 × price × the time between losses) | It stays under 1.6 s. With no fault it grows to over 10 s, which only the restarts for growing had hidden. |
| Large blocks go in files of their own, and a reader opens its file once | The two rows above. Opening files took 0.6 s of CPU in a run, where it took 1.8. |
| A partner's connection is kept for the next checkpoint | One handshake fewer for each. The lag did not change over loopback. |

These ran in turn on a busy host, one run each, and all gave the right digest. With no fault it took 44.9 s. No quiet host was free, and the changes' times were too noisy to tell apart.

| | Before | After | Target |
|---|---|---|---|
| Killed | 72.7 s, 1.62 | 61.2 s, **1.36** | 1.15 |
| Silent | 82.0 s, 1.83 | 70.3 s, **1.57** | 1.35 |

With only the first two changes, another pair gave 1.42 for kills.

**Both are missed.** 1.15 allows 1.3 s for each loss. The repeated work and the checkpoints take 1.6 s together, and the interval is already where their sum is least.
The restart and the warming take 1 s more, and only keeping the survivors' processes and heaps would remove those.

**A wrong guess** was that a lazy restore reads little. Values lay between their blocks, so each of three passes opened the file and read once for every block.

## A destroyed machine under `tidewell`

[It added 10 s](../promises/shorter-flights.md#the-loss), of which 6 were the cut's age. That was not changed. Cuts 1.2 s apart cost that job 4 to 16% on real machines, which is more in every run than they would save in one with a loss.
So the interval shortens only once losses recur.

## Not built

Both were reasoned, and not measured.

- **Sharing a lost part among many survivors.** Its work is [dealt to all of them](../placement/places-after-a-loss.md) already. Its values stay on the heir's disk, and the heir is ready only 0.05 to 0.08 s after the median machine.
  Sending the files to others first would take longer than that.
- **Commits that do not wait for the repair.** The first commit comes up to 3.2 s after its cut, while the heir sends its two parts to a new partner. Up to 64 machines, an earlier commit would have that part on one machine,
  which G4 forbids. From 65 there is a third copy, so a commit could leave the new partner to catch up.

## The other rows

One run each, on five cores of a busy host.

| Script | Figure | |
|---|---|---|
| `goodput.py`, ten systems, killed; silent every 5 s | 1.22; **1.41** | Over 1.3. A lost group waits until a new machine comes, 4 s later. Four more silent runs took 27.5 and 23.1 s before these changes and 28.1 and 24.6 after, against 18.3. |
| `bystander.py 48 4 2 1` | 83, 77, 70, **66** jobs | Just under its 80%. The median job is as quick, but the longest took 1.8 s, probably since its copies went to a machine that was not yet suspected. |
| `long_task.py` | 19 checkpoints, and **FAIL** | All other work is kept. But every loss restarts every process, so a task of 15 s cannot end between losses 10 s apart unless it is in a group. |
| `stuck_task.py` | Ends in 16 s | |
| `stragglers.py` | [1.37](../scale/slow-groups.md) | |
