# A coroutine with one child at a time was held like a loop of spawns

**Found by** a model reviewing the rules for held tasks. With 52 of 64 MiB live and 20,000 tasks waiting, a coroutine that awaits 20,000 children in turn stood still for all 20 s of another task's sleep. At e7665cb it took 8 ms.

**Cause.** `Reservation::pace_spawns` held any task with 1,024 children if there was no room for more, though this one's had all ended.

**Fix.** Only a task that spawns 1,024 with no await is a loop. Any other shares the rule for steps that spawn the next: it is held once the domain's promises have grown by a 32nd of the budget's worth of tasks.

| Considered | Why not |
|---|---|
| Growth of unfinished tasks, as steps had it | A coroutine that makes small values for another machine's tasks adds none here. |
| Growth of memory | Threads' caches and the coroutine's history grow too. |
| Growth since the least that was seen | An earlier phase's tasks would count. Each look now adds at most 1,024. |

A coroutine that gathers 600 children in each round was held as well, and not at e7665cb, since their table asks the budget; see [lists-of-futures](lists-of-futures.md).
A table is now held as small values are, which may pass live data that is over their level.

**Tests.** `Spawner.ACoroutineThatAwaitsItsChildrenIsNotHeld`. `Spawner.ACoroutineWhoseOtherChildrenPileUpIsHeld` fails if such a coroutine is never held.

**Cost.** A coroutine that starts above the level may add that 32nd before it waits. A long one takes the cell table's lock at every 1,024th spawn.
