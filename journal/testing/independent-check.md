# The independent check

A model that had written none of Troth listed what the brief and the manual promise, and checked the clients' record against that while machines failed under load.
Its tool is [tools/record](../../tools/record/README.md). It then mended what it found, and [another model has read those fixes](#a-second-reading).

## How

`troth-chaos` has no drivers, and nothing in it could see one task run twice at once. So this uses its machines and faults, with other clients and another judge.

- One *script* of calls runs as a driver in C++, C or Fortran, or as a job. Python evaluates it in sequence. Sizes, times and readers have heavy tails, and only groups have hints.
- Scripts read the clock and receive rival messages. The judge takes one answer for each, and every other answer and file must follow from those. That shows a mixture of runs, or of pasts.
- A timed task notes every 50 ms that it still runs. That shows overlaps, and work during a hold.
- Each campaign spoils its own sound records, in one way for each of the judge's 19 promises. The judge caught all 19.

## The promises

The names are those that the tool prints. Those in italics come from the scenarios of `troth-chaos`. The list was made from the longer manual, and the shorter one added nothing to it.

| Promise | Source | Checked as |
|---|---|---|
| A promise is set once, and every read gives that value; a rollback leaves no mixture | G1 | `G1.one-run`, *G1.read*, *G1.set-once* |
| No task waits for ever; a deadlock or a dropped promise is named | G2 | `G2.ends`, *G2.named* |
| Storage is freed after its readers, and not before | G3 | `G3.no-leak`, and the values themselves |
| The same bits or a named error, also with groups, eviction and giving way | G4 | `G4.result`, *G4.crash* |
| Young and pending cuts keep new work | G4 | *G4.young* |
| A plain long task outlasts a loss, and counts only for the same inputs | Long tasks | *G4.lingers*, `G1.one-run` |
| No task runs twice at once, except on a machine that was given up | Design | `once-at-a-time` |
| Done means two synced copies; an ended job does not change | G5 | *G5.synced*, *G5.fetch*, `ended.final` |
| A partition stalls; one coordinator decides | G6 | `one-coordinator`, `G6.advances` |
| Nothing accepted or done is lost to an old or empty disk; a retry gives one job | G7 | `G7.kept`, `G7.heals`, *G7.two-copies*, *G7.one-job* |
| A fault that passes fails no job | G8 | `G8.no-failure`, `driver.error` |
| A message or file has one value, and a done job has all its files | G9 | `G9.message`, `G9.file`, *G9.kept* |
| `get()` gives the fault-free value, and is never contradicted | Driver, C and Fortran | `driver.value`, `driver.mpi` |
| No remote is lost unless every copy is | Driver | `driver.error` |
| A driver exits with 0 only if its job is done; a killed one's job ends; a paused one's goes on when it returns | Driver | `driver.exit`, `G2.ends` |
| A held job runs no task | Giving way | `hold` |
| A final cut keeps finished tasks; jobs go in order, within `--machines` | Giving way | *keeps-work*, *order*, `machines` |
| A drained machine's disk may be destroyed | Giving way | `G7.kept`, `driver.error`, *retire* |
| Nothing of a lost past reaches a later result; its results are set aside | Catalog | `era.fresh`, `set-aside` |
| `wait` succeeds only if `--out` has no file of another past | Catalog | `out` |

## What was covered

Clusters had 2 to 10 stand-in machines, on six cores of an overloaded host. Apart from the last two rows, these count only the plans.

| | Before the fixes | After |
|---|---|---|
| Runs of the plans | 34 | 56 |
| Submitted jobs; drivers in C++, C, Fortran and MPI | 227; 101, 91, 36, 12 | 559; 246, 219, 50, 8 |
| Drivers' calls; answers | 543,318; 56,070 | 886,210; 42,069 |
| Commands | 13,702 | 24,549 |
| Restarts; those that gave way | 1,049; 410 | 1,729; 815 |
| Changes of coordinator; drains; catalogs that went back | 129; 17; 47 | 201; 10; 118 |
| Lingering tasks; those in Fortran | 155; 43 | 188; 29 |
| Attempts from a young or pending cut | 6 | 8 |
| Jobs with groups; jobs that evicted | 20; 15 | 41; 13 |
| Pairs of runs of one task; those that overlapped, all beside a machine that was out of touch | 148,767; 10 | 253,976; 15 |
| `wait`s that named a lost past's file in `--out` | | 4 |
| Runs of scenarios; their jobs | 35; 486 | 12; 151 |
| Faults, of nearly 30 kinds | 576 | 704 |

## What it found

No wrong value or file.

| Find | |
|---|---|
| [A driver lost its remotes to a fault that passed](../bugs/driver-lost-remotes-to-a-passing-fault.md) | Mended |
| [`hold` returned before its tasks had stopped](../bugs/hold-returned-before-its-tasks-stopped.md) | Mended |
| [A new keeper exited on a full disk](../bugs/new-keeper-exited-on-a-full-disk.md) | Mended |

The check was itself wrong in these ways. Each change makes it accept a run that it had failed, so each has had [a second reading](#a-second-reading).

| It objected to | Why that was no bug | Change |
|---|---|---|
| Paused drivers that died of SIGHUP | The shell that had started the campaign had exited | Drivers have their own sessions |
| A driver that began while no keeper ran | It never had a job, and said why | That is a cause, if the cluster has no such job |
| A driver's job that failed after the catalog went back | It had been cancelled in the lost past, and its inputs were gone | Allowed, with those words |
| A value in C after "differs" | The handle had fetched it before | Only a new value counts |
| Tasks during a hold | The coordinator was cut off, and had given up their machine | The attempt's end is evidence of that too |
| A driver that had not ended 150 s after the faults | It advanced steadily, but its script had 159 s of long tasks and naps | Scripts have about 45 s of those, and the limit stays |

## A second reading

| Change | Verdict |
|---|---|
| Drivers have their own sessions | Sound. The judge is the same. |
| A driver that began with no keeper | Sound. It needs both those words and no job at the end. |
| A driver's job that failed after the catalog went back | Right for that run, but **wider than its reason.** Any driver's job may now fail with "every copy of" once the catalog has gone back, whether or not it had ended in the lost past. Its values are still checked. |
| A value in C after "differs" | Sound. It must repeat an earlier answer, and is still compared with the script's. |
| Tasks during a hold | Sound for a machine that was given up. The loss may come at any time up to `resume`, so this would not notice a `hold` that returned before it. `SlowHoldTest` checks that. The same evidence now also excuses an overlap. |
| Scripts of about 45 s | Accepted: a script that sleeps for longer than the limit tests nothing. The longest task, of 9 s, and the limit stay. It is a lighter load, and nothing records that the run was repeated with its old script and a limit to match. |

The reader found nothing wrong in the three fixes. In one trial, while a driver's job waited for two dead machines of five, another job ran, and `hold`, `resume`, `retire` and `cancel` each returned within a second.
One gap was seen in the code, and not reproduced: a coordinator that takes over an attempt which has already been stopped does not know its machines, so `hold` may return before a paused keeper is given up.

## The repeat

Another model, which had written none of Troth or of the check, repeated it at e78ecaf8, after the round's last change to the product. It changed nothing in the judge, and played no run twice.

| Seeds 5000 to 5110, on 24 cores | |
|---|---|
| Runs of the plans; of scenarios | 74; 37 |
| Runs that passed; failed | 110; 1 |
| Submitted jobs; drivers in C++, C, Fortran and MPI; jobs in scenarios | 699; 368, 276, 60, 24; 600 |
| Drivers' calls; answers | 1,560,026; 114,250 |
| Restarts; those that gave way | 2,294; 991 |
| Changes of coordinator; drains; catalogs that went back | 275; 24; 120 |
| Lingering tasks; attempts from a young or pending cut | 302; 17 |
| Faults, of 30 kinds | 1,085 |

No wrong answer or loss was seen. The judge's 19 promises were all kept, none was untested, and it caught all 19 doctored records. [The gaps below](#what-it-did-not-cover) remain.

**The campaign failed,** since `loss_in_copy:5110` broke *G6.advances* with "no cut waited for the thin link". That scenario waits to see a cut that lacks only a throttled machine's copy, and then cuts a machine's power.
It never saw one. The job was done after 49 s, in one attempt with 108 checkpoints and two copies of its result, 100 s before the fault. So the scenario missed its moment, and the job did not stall. Why it saw no such cut is not known; seed 5044 passed.
The run then waited for a job that had ended to restart. It was stopped by hand at 243 s for lack of time, which broke *run.complete* and left out its last checks.

The plans never play `retire`, and give `forget` only with `--force`, though e78ecaf8 changes both. So six more scenarios ran on seeds 5000 and 5001, and all 12 runs passed:
`retire`, `forget`, `notice_while_others_away`, `notice_in_a_stall`, `damage_before_a_move` and `replaced_under_a_hold`.

In a fresh clone, `scripts/demo`, the README's `fib` with the package installed outside the checkout, and the three `releases` tests passed. That build took its objects from a compiler cache, with warnings as errors.

A reading of e78ecaf8 and 392d862e found no wrong answer or loss. These were seen in the code, and not reproduced:

- After a restore or a restart of the cluster, a marked leftover makes `retire` wait for any machine that is down and unheard, even one that an earlier coordinator let go. The message names the remedy.
- `forget` without `--force` gives up after its patience if an attempt that needs that machine's checkpoint is slow to be laid out.
- The dashboard may say "nothing to do again" after a final cut, although a later attempt may have run unrecorded.

### Promises that the list lacks

These are in [the guarantees](../../docs/cluster/guarantees.md), and have no row above. The names in italics are checks in `troth-chaos`; other tests may cover the rest.

| Source | Promise |
|---|---|
| G4 | Each row of the table of errors, apart from a crash (*G4.input*, *G4.replay*, *G4.no-progress*) |
| G4 | A power cut costs only the work since the last save (*G4.resumes*); a part has two to five copies, in more than one failure domain; checkpoints go on when the disk gains room |
| G5 | The copies are on different file systems, or the job is refused or waits; a result stays until `delete`; stopped folders give the right result or an error |
| G6 | A cluster survives losses down to two (*G6.one-by-one*); a machine that was wrongly given up rejoins; no command speaks of a deleted job |
| G7 | `forget` needs `--force` for a last copy; a keeper deals only with its own cluster (*G7.own-cluster*) |
| G7 | A late request reaches no later job with that id; a stale `hold`, `resume`, `retire` or `forget` does nothing; nothing reaches `--out` after the end |
| G8 | One half-broken machine stalls no other; a job fails for memory only if it fits nowhere |
| G9 | Every client gets the files in the same order; a stopped cluster gives only confirmed ones; a lost message can be sent again |
| Holds | A hold outlasts `down` and `up`, and its checkpoint is copied again as machines leave |
| Groups | A lost machine stops only its own groups (*groups.alone*) |
| Eviction | A damaged block sends the job back to its checkpoint |

## What it did not cover

- **Placement shows only in the results.** The record cannot tell that a task was dealt, an input lent, a copy anchored or a value sent early. Three noisy machines of ten ran 12% of the timed tasks in two runs and 23% in three others, which only suggests that they rested.
- **Young and pending cuts were few** beside drivers, and the history does not tell the two apart. The scenarios force them, without drivers.
- **An overlap is excused** if either machine was cut off, paused or slowed at the time, whether or not it had yet been given up. Tasks with no time of their own leave no trail.
- **A driver's errors are excused** once the catalog has gone back, and lost remotes after damage to checkpoints. Its values are still checked.
- **That a task which could linger did so** is checked by one scenario, in C++. The plans only count them.
- **Drivers:** several threads, `troth drive`, direct runs, `TROTH_CHECK`, a driver whose own network is cut, and promises in C and Fortran. MPI had two ranks, of which one called. A restore that does not fit has only a unit test.
- **Scale:** hot values with thousands of readers, three or more copies of a part, failure domains, and real machines.
- **Times:** the waits of ten minutes, starvation, stuck tasks, and how soon storage is freed or an idle job lends its machines.
- `--out` on a file system without extended attributes; Slurm, ssh, Python, the solver, shared inputs, segments beside drivers, upgrades and `rekey`.
