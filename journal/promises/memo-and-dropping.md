# Finding a producer by key, and dropping work

## The problem

Two shapes could not be written. A recursive knapsack ran 626,075 tasks for 7,713 states, since two tasks could not find each other's
producer. And a search for the first good trial of 64 ran them all, in 16 times as long as trying them in turn.

## Tables

| Option | Why not |
|---|---|
| A map in each process | It was measured before: 3.6 times the tasks on four machines, and a leak for each entry |
| A cache at each key's home, which no checkpoint has | Not built. After a loss, each suspended level of a recursion computes its subproblem again, so a long job might never end. |
| A table whose life is one call | Not built. It closes too soon if the result holds futures, and the recursion then turns exponential in silence. |
| **Entries are waiting tasks** | Chosen. Checkpoints, restores, groups and the audit for leaks already know what to do with a task. |

An entry waits for a promise that is set when the table's last copy goes. That needed a way to learn that a future has no reader, which is just
what dropping needs, so both use one gate.

| One run each, on six busy cores | Tasks of the program | For each state | CPU for each state |
|---|---|---|---|
| Knapsack of 18 items, 1 x 4 and 4 x 1 | 15,421 | 2.0 | |
| A grid of 491,400 empty states, 1 x 1 | 981,403 | 2.0 | 3.8 µs |
| The same, 1 x 4 | 981,403 | 2.0 | 11 µs, and 1.2 kB |
| The same, 4 x 1 | 981,405 | 2.0 | 36 µs, and 5.5 kB |

Those counts leave out the runtime's own tasks, as the report always has: an ask and often a forward for each call, and an entry for each machine that asks.
A fifth of the time is cache misses in the index, and a fifth is fresh pages. On several workers, the table's two reference counts are shared by all. So a state should be worth 50 µs or more.

## Dropping

| Option | Why not |
|---|---|
| Skip a ready task whose result has one reference | Not built. A trial's join waits on its parts and so holds them, and a stolen task has only a proxy. |
| Walk up from a task through its waiters | Not built. It stops at the first waiter on another machine, and needed work pays for the walk. |
| **A scope behind a gate** | Chosen. One promise tells every machine, by the protocol that exists. |

| 64 trials of 1,000 tasks, on 4 x 1 | Seconds | CPU seconds |
|---|---|---|
| Three in turn | 1.50 | 2.9 |
| All at once, with `first_of` | 2.21 | 3.3 |

Each spawn in a scope copies its arguments' table to add a handle. `fib(31)` took 2.6 s of CPU in a scope and 1.1 s outside, on four workers.

## What went wrong

- **An ask waited for itself.** After a restore, one that was on its way to the home could land where the entry that sent it was. Entries made at a home now have keys of their own.
- **A false deadlock,** in 1 seed of 75. The sweep closed a table between the wave that found the job quiet and the one that asked about tables. A domain is now idle only after a whole sweep.
- **8% more tasks after restores.** A domain that had begun could ask one that had not yet listed its entries. They are now listed a wave earlier.
- **One machine ran the trials backwards,** since it gives no ranks and takes the newest first. Droppable tasks are now ranked there too.
- **Priority 0 came last.** With `.priority = k`, 4 runs of 7 ran every trial. The guess was that the drop had failed. But a machine that had yet to see a priority took trial 0 for a task without one,
  and ranked its children behind all others. That was so for any program, and a flag now says that the job gives priorities.

Two guards rest on argument alone, since no seed fails without them: an ask does not use an entry of a newer epoch, and nothing is dropped between arming a cut and entering its epoch.

## The rules in 0.4.0

| | |
|---|---|
| The table | Is a value, and its copies are one table. Its entries go with its last copy, or at the job's end if one of its own results holds it. If one outlasts the [group](../../docs/programs/groups.md) that made it, that group starts again in the trunk. |
| A key | Is the function and all of its arguments, compared byte by byte. A future counts by which promise it is, so pass a large argument as one future. An argument cannot hold a promise. |
| The task | Runs on a machine that the key chooses, with the priority of whoever asked first. It takes no hints, and is never dropped. |
| A busy key | Each machine asks its home once, and answers its own tasks. |
| After a failure | Entries are in the checkpoint. A key whose home has changed may get a second task. So may equal values with different padding, in a buffer or an `as_bytes` type. |
| A key that needs itself | Is a deadlock |
| The cost | About 1 kB and the key, on each machine that has asked for it. Results may be [evicted](../../docs/programs/memory.md), but keys stay in memory. |

| | |
|---|---|
| Order | Droppable tasks run in the order of their spawns. If the spawner has a priority, give each its own. |
| A running task | Runs to its end, or to its next await. A coroutine is then destroyed, and sees no error. |
| A waiting task | Lets go of what it waits for, which may then be dropped too |
| When | Within a few milliseconds, or 0.25 s if the last future was on another machine. A result that another machine has begun to wait for counts as read. Inside four other droppable tasks, a drop may have to pass several times as many levels as lie around it, at a millisecond or more for each that is on another machine. Needed steps that were marked droppable count as levels. |
| Never dropped by itself | A task that is given a promise, as by `spawn_split`; a [group](../../docs/programs/groups.md), though a library's stages form none here; and what a task leaves running once its result is set |
| Groups | Marked tasks that have their inputs run in the trunk, once droppable work has kept them waiting for half a second. So does a group whose results hold futures while it has such work. |
| What can vary between runs | `tasks` and `unread_errors` in the report, and whether unneeded work crashes or deadlocks |
