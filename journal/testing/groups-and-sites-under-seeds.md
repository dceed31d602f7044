# Groups and a site's etcd under the coordinator's seeds

## The problem

[A restore with a site's etcd gave a wrong answer](../bugs/site-restore-began-no-timeline.md), though [a million seeds](coordinator-under-seeds.md) had a catalog that went back.
The model always told the coordinator that it had, and had no groups, whose checkpoints no record names. So the crews and shelters of the coordinator never ran either.

## What is real

| Question | Chosen | Not chosen |
|---|---|---|
| A site's etcd | The real choice of a timeline at an election, over a model that elects leaders and is restored unseen | The real `SiteCatalog` over a modelled gateway. It waits on the system's locks and clock, which fibers cannot. So its marks, write-back and watch are tested only with real processes. |
| Groups | The real `GroupPlan`, and the coordinator's crews and shelters, with a modelled dispatcher and hands | The real `Dispatcher` and `Hand`, which use files and connections |
| Their seeds | The options `--site` and `--groups`, so that the earlier seeds run as they did | Drawing both in every seed |

A group reads the trunk's latest message for itself, and the trunk compares. That is how a lost past shows.

## What it found

Nothing, in 1,500 seeds with `--site`, 2,000 with `--groups` and 2,000 with both. The last two restored 1,342 groups from checkpoints and sheltered 1,694. A seed with groups takes about 60 ms of a core.

With the fix undone, so that no new coordinator begins a timeline, 2 seeds of 600 fail, and one of them shows the wrong answer that was found with real processes.

## Left

Groups have one machine, and never crash or lag. The dispatcher dismisses nobody. Nothing checks that a machine leaves with no last copy of a group's checkpoint, or that a held job's groups have stopped.

## A test that passed by luck

`test_runs_reach_every_kind_of_event` failed in this round, since none of its 100 seeds started behind a young cut. No fix had made that rare: 1,000 seeds gave 19 such starts at 7705ebcd, and 15 afterwards.
So about one change in five would have failed it. It now demands the same events of 800 seeds, which are among the 2,000 that CI checks.
