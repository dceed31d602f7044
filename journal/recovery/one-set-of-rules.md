# One set of rules for jobs and groups

**Problem.** The dispatcher was a second coordinator. Each rule that a job gained had to be written again for groups, and most were not.

| Rule | Where it is now | What a group did before |
|---|---|---|
| Which cut commits, and whether that is progress | `Cuts` | Any commit cleared its counts |
| How long a final cut may take, and whether it waits for tasks | `demand_for`, `FinalCut` | 10 s, and never |
| Going back for histories that a disk refused | `Cuts` | Never |
| Who is to blame for a fault, and when to try again | `RestartPolicy`, `Placement` | Two failures or twenty faults ended all groups, with no audit |
| When to grow | `least_to_grow_to` | Never |

| Option | Verdict |
|---|---|
| Make each group a `Job` | Not built. A `Job` writes to the catalog, which [groups must not](../scale/groups.md). |
| **Share the classes that touch no clock, disk or network** | The crew says why a machine leaves, and the dispatcher makes the same `Demand` of that as the coordinator does. A group gets a policy only at its first fault. |

Two differences are meant. Where a job would fail, a group goes back to the trunk. And a group waits for no absent machine, since the trunk can always do its work.

## An attempt stops in one place

Many functions could stop the attempt under their caller, which [crashed a coordinator](../bugs/urgent-job-crashed-coordinator.md). They now only note an `Ending`, and `Job::advance` acts on it last.
Returning that from each function was the alternative, but one dropped value would then let a doomed attempt run on.
