# Young cuts, as an exception and not a level

## The problem

[A job saved nothing](stall-under-losses.md) while losses came sooner than a repair took. The heir's new part names nearly all of its old files, so it could not be copied, and no second cut began before the first had committed.
Each new attempt also deleted what the repair had sent.

## The options

| Option | Verdict |
|---|---|
| Two levels, as in SCR. Every cut is first young: unsynced, and known only to the coordinator. One is promoted every 20 s, and a restart takes the newest that is whole. | Modelled and checked, but not built. It changes every calm run, needs a rule for parts of another past and for unsynced parts after a boot, and a new coordinator loses its cuts. All that saves only a sync and a write to the catalog, and syncs were 3% of the keepers' samples. |
| Simply commit. The heir has the last copy of the old checkpoint anyway, so the new one is no less safe. | The least code, and wrong: the lost machine may come back with the old checkpoint, and that would have been deleted. Holds and drains could not tell the two apart either. |
| A cut is made as before, but may leave out a partner that is being repaired. The catalog then names it beside the checkpoint. | Chosen |

So a run with no loss has no young cut, and costs what it did. A young cut counts for the reasons that a checkpoint does: every machine has been audited, and the catalog names it by a write that comes after every letter in it.
It outlasts a power cut and a coordinator. The price is that cuts are no younger than before, so **a first loss in a calm cluster costs what it did.**

## What is repaired first

The checkpoint, as before, so its time with one copy is no longer. Repairing only the latest cut would send less when values are short-lived, but leaves nothing to go back to.
The latest files follow in rounds, as in the live migration of a virtual machine, until a round is not a quarter smaller than the last. The next cut then waits for the rest, as it would on that link with no loss.
New files are not sent ahead to a partner that is behind, since many die before its repair ends.

Young cuts would make a partner delete the very files that it is being sent, or had already. So the sender has it *hold* a list of them. That list also keeps the pair together in the next attempt, where no whole part shows it.
A file goes on from its last byte: two streams of files of up to 32 MiB could otherwise lose half of what 200 Mbit/s carries in 5 s.

## Measured

`bench/losses.py --losses 6`: twelve stand-ins that share four cores of a busy host, 100 MiB live on each, links of 200 Mbit/s, and a loss every 5 s. The builds took turns. The job sleeps, so that it can run 20 tasks a second at most.

| | Tasks that attempts 2 to 7 loaded | Tasks gained in 30 s |
|---|---|---|
| ddf6ddce, two runs | 1261 six times; 1263 six times | 24; 32, and none saved |
| Now | 1261, 1333, 1379, 1442, 1484, 1533; and 1266, 1337, 1377, 1417, 1461, 1501 | 320; 274 |

`--machines 8 --workers 2 --live 500 --megabits 2000 --losses 8 --period 4 --replaces --first-cuts 3`, on a quiet host of 32 cores, in turn:

| | Attempts that saved new work | Tasks gained in 32 s, of 640 at most |
|---|---|---|
| ddf6ddce, three runs | None | 64, 62, 58 |
| Now | All | 442, 512, 466 |

**Three more runs were worse.** They had four cores of a host with a load of 200, and no limit on links. One saved in every attempt, and gained 486. One had an attempt that saved nothing, and gained 420.
In the third, the fifth loss took a young part's only copy, so the job went back to its checkpoint, and gained 192. The benchmark spares only the holders of the checkpoint's last copies.

Timers showed cuts waiting up to 2.2 s for the copy of inherited parts, which ends with the partner's sync of all their files. A repair's files now start on their way to the disk as they come. One more run on those four cores then listed each first cut within 1.2 s, committed in every attempt from the sixth on, and gained 482.

## What went wrong

**A power cut could repeat any amount.** A partner's copy is not synced. So if one machine came back late, the young cut lacked a part, while the old checkpoint was whole, and the job went back to it at once.
It now waits for the young cut for as long as that would cost, if that is over 15 s. `late_after_power_cut` failed before. A power cut thus repeats at most those 15 s, an interval of 20 s, and the time that one cut takes.

**A wrong guess** was that a machine which returns from a power loss can stand in for a lost heir. Its copy of the heir's part was never synced either. That is as before, and `heir_lost` kills the first machine without cutting its power.

## What is left

- An heir that is lost after it has repaired the checkpoint, and before it has caught up, takes the young cut with it. If losses have outrun repairs for long, that checkpoint is old. [A third copy](third-copy.md) did not bring commits back, and [quicker repairs](repairs-on-real-machines.md) did.
- A hold or a drain waits for the repair, and a stopped job's young cut is not copied again as machines leave.
- A group's cuts still wait for its repair. That holds up only that group.

## The checks

The coordinator's seeds have repairs that outlast attempts, and young cuts that cannot be restored. 4,000 of them made 9,898 young cuts and 1,137 promotions, and began 600 attempts from a young cut and 220 behind one.

| Invariant | Planted fault |
|---|---|
| I1: an attempt loads all its parts from one cut | `young-cut-mended-from-commit` |
| I2: no cut counts before every machine's audit | `young-cut-unaudited` |
| I3: the checkpoint has its copies, is kept and is repaired, and only it ends a hold | `young-cut-committed`, `young-cut-replaces-commit`, `commit-left-unrepaired`, `young-cut-ends-a-hold` |
| I4: a whole young cut is not passed over | `young-cut-ignored` |
| I6: once faults stop, the job ends | `bad-young-cut-kept` |

The keeper's side of that is a model, apart from its rule for deleting. The real one meets `tools/chaos/young_scenarios.py`.

## The rules in 0.4.0

After a loss, some machines have a partner that lacks their files. Each *repairs* that in the background: first the checkpoint's parts, and then its latest files.
A repair has no pace, and a connection for each worker, from 2 to 16. The partner holds what has come, to the byte, from one attempt to the next. The sender logs each repair and young cut, with bytes and seconds by phase.

Cuts go on meanwhile, and leave that partner out. Such a cut is *young*: it is audited, synced by its savers and named in the catalog like any other, but beside the checkpoint and not in its place.
It is *promoted* to be the checkpoint if the repairs end before the next cut. The journal has the reasons, and `bench/losses.py` measures it.

Any cut is first [*pending*](pending-cuts.md): every machine has synced and audited it, and copies are on their way. Only the coordinator's memory has it, and nothing is deleted for it.

| | Uses |
|---|---|
| A restart after any fault, a power cut or a new coordinator included | The newest of the three of which every part has a copy. If going back to the checkpoint would repeat over 15 s, it first waits as long for machines that are down, unless just one has gone since the young cut and an earlier one is still away. |
| A young or pending cut that cannot be restored, as when a task does not repeat itself | The checkpoint |
| A restart to grow | A final cut, which may be young |
| A hold, a drain, giving way, `--resume`, a driver's log, and groups | Only checkpoints |
