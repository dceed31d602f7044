# Groups: a function from one file to another

## The problem

Any loss ended the whole attempt. Ten H-LU systems on ten stand-ins took 1.46 times as long with one killed every 5 s, and 3.72 times with one silent. At 2,000 machines
a loss was projected to cost 80 s on all of them. [Salvage](../recovery/salvage.md) keeps the survivors' work, but not their processes, and one lost part sent every system to the start.

## Options

The times are for `--unknowns 8192 --systems 10` on ten stand-ins that share four cores, over the same design's time with no fault, in one run each. A new machine comes 4 s after each loss.
Shared cores flatter all of them, since a machine that waits leaves its core to the others.

| Design | No fault, s | Killed every 5 s | Silent every 5 s | How far it was built |
|---|---|---|---|---|
| As it was | 20.3 | 1.46 | 3.72, projected | |
| (a) Child jobs of the coordinator's, whose results are durable values | 20.8 | 1.15 | 1.57 | Ten plain jobs, with a script as their parent |
| (b) Restart only the domains that the lost one has influenced | | | | Only whom it would restart was measured |
| **(c) As (a), but nothing is durable and the coordinator takes no part** | 22.4 | **1.15** | **1.23** | All of it |

(a) and (b) are in [experiments/groups](../../experiments/groups/README.md). (a) lost most under silence because no job could then restart while any machine was suspect, which has since been cured.
So the times do not separate (a) from (c).

For (b), a trace of who dealt with whom gives the share of losses that would restart a survivor, and how many of the nine on average. It assumes that senders keep a log, which favours it.

| The lost machine's checkpoint is | 1 s old | 3 s | 10 s |
|---|---|---|---|
| 10 systems of 8,192 | 12%; 0.4 | 16%; 1.0 | 27%; 1.4 |
| 35 systems of 4,096 | 19%; 0.6 | 40%; 1.8 | 76%; 4.2 |
| A sweep of 20 frequencies, which took 7 s | 51%; 3.0 | 90%; 6.5 | 99%; 8.9 |

| | (a) | (b) | (c) |
|---|---|---|---|
| Failure handling in the data path | None | Weights, windows, leases, relays and waves must be mended while tasks run | None |
| The coordinator, for 4,000 systems | 160 s at the 25 jobs a second measured then | Tracks who has dealt with whom | One board entry for each change of machines |
| The root's machine is lost | Children go on | Everybody has heard from it | Groups go on |
| G1 | Needs the parent's commit before a child starts | Needs the closure to be exact | A result is keyed by all of its input |
| One job's report, logs and errors | Must be joined | As before | Joined in the dispatcher, or handed back |
| Results that hold futures of large values | Copied, and synced twice | Stay where they are | Copied, unless their readers are in the group |
| Needs a hint | Yes | No | Yes |

(b) is the only one that needs nothing of a program. It lost because stealing and shared inputs tie machines together, and because its risk is a wrong answer.

## What made (c) small

- **Any run may answer.** So a dispatcher that was wrongly replaced, a machine that was wrongly given up and two runs at once are all harmless, and nothing needs agreement.
- **Groups start when the trunk is quiet.** The housekeeper can then walk values and read reference counts with no race. A future that is unset then cannot be waited for, so no deadlock is added.
  The price is a barrier: a long unmarked task delays every group.
- **The dispatcher never judges the job.** A second crash, deadlock or lack of memory ends groups for that job, and the old code finds the error. A job that fails takes up to three times as long to.
- **A race in place of a measure of speed.** A group that does few tasks a second may be slow by nature. Running it on an idle machine too finds that out, and also gets round a stuck task.
- **The trunk shrinks to one machine** by the same final cut as serves preemption. It is no attempt to a client, since tests and scripts take `attempts` of 1 to mean no fault.

Salvage stays: it serves jobs that mark nothing, and those that run with `--resume`.

## What it costs with no fault

Stand-ins on four cores of a busy host, one run each.

| Machines × workers | Job | Before, s | After |
|---|---|---|---|
| 4 × 1 | 2 systems of 4,096 | 2.51 | 2.55 |
| 4 × 1 | 3 | 4.34 | 4.26 |
| 4 × 1 | 6 | 7.23 | 7.82 |
| 4 × 1 | 100 of 1,024 | 10.13 | 11.04 |
| 2 × 2 | 4 of 4,096 | 4.02 | 4.07 |
| 4 × 1 | A sweep of 16 at 8,192 | 3.97 | 4.15 |

So it is up to 10% slower. The likely causes, which were not timed apart: each group has a new heap to fault in, its first cut comes after 2 s whatever it costs, and idle machines no longer borrow kernels.

## At scale

No real machine has run it. The dispatcher's own code, on 1,000 modelled machines of speeds from 0.7 to 1.1, kept 4,000 systems of 22 s at **80%** while one fell silent for good every 10 s.
That model has a start of about 0.5 s for each group, and no cost for checkpoints or for the trunk. Most of the rest is the last round.

On 70 stand-ins the coordinator was killed, and every survivor kept its processes.
128 stand-ins on four cores showed the weak spot. With one killed about every 6 s, the job needed ten attempts and 67 s to get through its first start on all machines. Its groups then ran at nearly their full pace.

## Wrong guesses

- That counts could be added up the tree. A machine that changes relays is heard twice for a moment, and a job showed 842 of 512 groups done.
- That the first good times were real. `status` did not yet show groups' processes, so the script may have struck idle machines, and gave 1.04.

## Missed

- **A loop of `hmatrix::factor` has no groups yet.** The runtime keeps a factor and its solves in one group. But a program that keeps `lu` would have its factors copied out, and nothing can tell their size beforehand.
- A slow group moved only when another had finished. [That has since changed.](slow-groups.md)
- The loss of the machine that holds the trunk's copy restarts the trunk's nodes on the root's machine. No group stops.

## The rules in 0.4.0

- Small groups share processes, up to 256 at a time, so as to fill a machine's cores for about 4 s, or 16 ms for each machine of the job if that is more.
- Groups that are given just the same futures share one copy of their values. Up to 16,384 groups are written out at a time, and only four for each machine once their files take a budget of the root's disk.

| Marked tasks run as if unmarked when | Which |
|---|---|
| The job has one machine and no group whose result it has yet to save, or runs directly, or with `--no-checkpoints`, `--trace` or `--resume` | All |
| They are spawned inside a group, or there is only one group | Those |
| Their arguments hold a `promise` or an error, exceed an eighth of a machine's budget, or have a future that stays unset | Those |
| A group would [fail as a job](../../docs/cluster/guarantees.md), has a result of over an eighth of a budget, or has been stopped 20 times and for ten minutes with no progress | That one, and any that share its processes |
| Three more have gone that way than have finished, or one runs out of memory | All from then on |
| The results would fill half of a budget, or the trunk runs short of memory and can evict no more | All from then on |

In the last three cases those groups start again in the trunk, so every error is found and worded as in any other job. `groups.handed_back` counts the first, and the log of the root's keeper says why. `groups.given_up` explains the other two.

| When | Then |
|---|---|
| A machine is lost | Its group goes on from its last checkpoint, on the next machine that is free. One of several machines goes on with the rest. |
| Every copy of a group's checkpoint is lost. A group keeps two, in two failure domains if its job has machines in two. | That group alone goes back to its start, at once |
| The root's machine or the coordinator is lost | The trunk restarts, and finds its groups still running, whichever machines load its checkpoint. Until then none starts or commits. |
| The catalog [has gone back, or may have](../../docs/cluster/catalog.md), as when most of its holders restart at once | Every group stops. One that the trunk asks for again goes on from its checkpoint, if the catalog has every write that it had then. Otherwise it begins again. |
| The root's machine has not heard another for about 10 s, though both are up | That one is told through the other keepers to stop its group, which then goes on elsewhere. After a change of the root's machine, no group starts or commits until then. |
| A machine gives its group under a third of its CPU, while most give theirs over 60% | Once no group is queued, that one moves to an idle machine, or else changes places with the group that is furthest ahead |
| A machine has been slow with its earlier groups | It gets none of the last, if a busy machine would end it sooner. |
| A group lags for another reason | It moves to an idle machine, up to three times. None of these moves stops a task that has run for 2 s. |
| A task is [stuck](../../docs/programs/long-tasks.md) in a group | That group alone is stopped, and goes on elsewhere |
| The machine that holds the trunk's copy is lost | Another takes its place, and has a copy from the next checkpoint on |
| A machine joins | It is given a group, with no restart. If none is queued, a group that has less than its share [grows](../../docs/cluster/giving-way.md), and so does a busy trunk. |
| A machine retires, has notice, goes to another job or is avoided by the trunk, or the job is held | Its group makes a [final cut](../../docs/cluster/giving-way.md), and goes on elsewhere or later. Until it has saved again, the coordinator keeps two copies of that on machines that stay. |
| The trunk makes a machine sit out, as for a full disk or broken links | Its group goes on elsewhere from its last checkpoint |
| The job is left with fewer than its `--machines MIN:MAX` | Every group makes a final cut, and the job waits |

A group starts again only when each machine that ran it has stopped it, or has been given up.

The more groups run at once, the less a loss matters, so the rarer are their checkpoints. Each beyond 16 adds 0.5 s to the least interval, up to 60 s.
`TROTH_CHECKPOINT_MS` overrides that.

## The parts in 0.4.0

A group is a function from bytes to bytes. The trunk writes each to a *bundle*, a file that names nothing outside itself, and asks for it by its hash.
The result is a bundle too, and enters the trunk within one epoch. So any run may answer, and a trunk that was rolled back
just asks again. That is why [G1](../../docs/cluster/guarantees.md) holds, and why no step needs the catalog. A result that comes during the trunk's final cut is kept for its next attempt.

| Part | Where | Job |
|---|---|---|
| `runtime/job/groups` | The trunk's first domain | Withholds marked tasks, bundles them, and opens their results |
| `runtime/job/sole_holder` | Every domain of the trunk | Tells the first whether anything else holds a withheld task's result, if a restore has put its home elsewhere |
| `runtime/job/group_run` | A group's first domain | Spawns a bundle's tasks, and bundles their values |
| `keeper/groups/dispatcher` | The root's keeper | Has links to up to 32 *foremen*, which pass on the orders, reports and bundles of the other machines. Its `GroupPlan` places groups, commits their checkpoints and restarts them. |
| `keeper/groups/hand` | Each keeper | Runs one group as an ordinary attempt, and holds others' checkpoints. It tells a new dispatcher what it has. |
| `keeper/coordinator/attempts/job_crew` | The coordinator | Names the *crew*, which is the machines that the job holds |

After a second in which it only waits for groups, the trunk makes a final cut and goes on with one machine, if it takes under a quarter of that one's budget.
It first lets its long tasks end. It returns to all of them once it has had tasks queued for a second, or does not fit. Its [long tasks](../../docs/programs/long-tasks.md) then linger, or start again.

A large job does not depend on all its machines staying up until then:

- On over 32, a trunk that has done under 20 ms of work for each, and emitted no file, starts again from its root, on one machine, as soon as it has groups. Those go on. What it printed is in the log twice.
- Once faults have wasted 200 machines' starts with no checkpoint between, the next attempt begins on one machine, with all the others as its crew. Among 1,000 that takes one loss.

On its one machine, `troth::machines()` and `nodes()` still count them all.
