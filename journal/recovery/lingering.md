# Long tasks that outlast their attempt

## The problem

Any loss restarted every running task. [Checkpoints went on](../tasks/long-and-stuck-tasks.md) beside a task of 15 s, but with a kill every 10 s that task ended only when the kills did.
A thread cannot be moved to the next attempt's process, so the task must end where it is and hand its value on, like an orphan in Satin.

## Which state may take the value

| Option | Verdict |
|---|---|
| Know the task by its result's address and the epoch in which it became ready. The next attempt takes it if its cut is of that attempt from that epoch on, or of one that took it. | Modelled and checked, but not built. It needs a stamp on every task that becomes ready, and a lineage of cuts. A task that was spawned or stolen since the last cut could not linger, and cuts may be 20 s apart. |
| **Know it by its name, which is the same in every run. Take the value only if a hash of the arguments and inputs agrees.** | Chosen. It knows nothing of cuts, so young cuts, salvage, a start from the root and a driver's repeated calls need no rule. |

The hash is taken when the attempt ends, from the bookmark that a cut would have used. So a run with no loss pays nothing, and a task whose bookmark is spoiled cannot linger.
The price is that the new task may turn up on any machine. So the layout lists all names, and a worker that meets one sends the task to its lingerer.
A task whose inputs differ waits for a value that it cannot use. That needs a program that is not deterministic, and saves a message to stop one lingerer.

## How the new attempt waits

| Option | Verdict |
|---|---|
| The task lies in no queue, as a letter does, and nothing else changes | Not enough. The new workers start other long tasks beside the lingerers, and those linger in turn, so a machine gains tasks faster than it ends them. Each rule about a quiet job would also need an exception. |
| A worker runs the task, and blocks in it | The same, unless those tasks happen to come first |
| **The task lies in no queue, and the lingerer's worker rests until it is over** | Chosen. The job is as busy as it was, so deadlocks, stalls for memory, offers of groups and the job's end need no change. |

That worker still runs replays and its own coroutines, which no other may.

## The old process

It has no hook in a task's path. The housekeeper swaps the task's result for a cell of its own, and watches that and the bookmark's count of effects.
The new attempt's check for a name shares the one comparison that letters already had.

Other running tasks must stop, since the next attempt runs them again. To kill the process if there is any would let one busy coroutine end every long task beside it. So they are parked by a signal.
A parked thread may hold a lock. One on a file would outlast its attempt, and a helper thread or child would go on, so in those cases the process is killed as before.
A lingerer that sleeps on a mutex is stuck like any task. One that spins cannot be told from one that works, so beside a parked thread it gets 5 minutes, and four times as long the next time.

Large values are freed as eviction frees them, but with nothing written. What is left counts as used in the new budget, until the process has gone.
An attempt that runs out of memory beside lingerers is repeated without them, so they never fail a job.

## What went wrong

- **A hold that only the coordinator remembered.** It confirmed the hold and lost its office before the machines had heard. The next one resumed the job, and a task from before the hold went on. Seed 29 of the coordinator showed it, and the catalog now has the number.
- **We guessed that a thread would seldom be parked inside the runtime.** Beside a task that only made and dropped buffers, a tester saw it hold the heap's lock in 7 of 24 restarts. Each took 3 s longer, and lost its lingerer.
  To count the locks that a thread holds would tax every task. So another thread now takes the shared ones, and if it cannot, the parked one goes on and is stopped again.
- **The driver's desk has a thread of its own,** which reads values. It must end before they are freed.
- **Taking a value is not running the task.** It would have taught the scheduler that tasks of 15 s take microseconds, so it is not timed.

## Measured

| On a busy host | |
|---|---|
| `long_tasks_and_losses`: six stand-ins, two chains of two tasks of 15 s, and a loss every 10 s; three seeds | Each task began once, through three losses. The runs took 42, 44 and 44 s, with the cluster's start and the checks. |
| Instructions for a spawn and its empty task, in a direct run on one worker, by callgrind | 1,773 at c341a142, and 1,774 with this and that day's other changes |

## Salvage stays

It keeps a quiet machine's finished tasks, and lingering only its running ones. Lingering begins when salvage has ended.

## The checks

| Invariant | Planted fault |
|---|---|
| A value enters only a state that has the inputs which it read | `lingerer-of-other-inputs`, `lingerer-of-another-era` |
| Only a task with no effect hands on a value | `lingerer-with-effects`, `lingerer-tries-an-effect` |
| No task runs twice at once | `lingerer-not-awaited`, `lingerer-known-only-at-home`, `other-task-not-parked`, `lingerer-left-out` |
| A hold stops it | `lingerer-outlasts-a-hold` |
| The job ends | `lingerer-without-a-seat` |

Every simulated attempt that ends now lingers, and threads are parked at any atomic operation. The keeper's own account, with its audit of the old program, meets only real clusters.

## What is left

- A group of several machines still restarts its running tasks when it loses one.
- A job that gives way to an urgent one stops its tasks, even on machines that it keeps.
- `cpu_seconds` leaves out what a task spends while it lingers.

## The rules in 0.4.0

When a job restarts, a task on a machine that stays in it *lingers*: it ends in its old process, and the new attempt takes its value or its error. So it runs once, however many other machines fail, leave or join.
Meanwhile it keeps its worker and its share of the budget, and `troth status` says so.

| A task starts again if | |
|---|---|
| It is not plain | It is a coroutine, holds a promise, returns a future or a value that holds one, is of `spawn_split`, droppable or a memo's, or runs in a group. |
| It has an effect | It spawns or calls `ready`, before the loss or after. |
| A checkpoint would [wait for it](../../docs/programs/long-tasks.md) | Or the job has `--no-checkpoints`. |
| Its inputs differ | The new attempt gives it other bytes, as when they come from the clock. |
| Its machine stops it | By a hold, an urgent job, that machine's drain or loss, a stuck task, or a catalog that has gone back |
| Memory is short | The old process has over half of the budget in small values, or the new attempt does not fit beside it. |
| Another task cannot be parked | A running task that may not linger is stopped where it is, by the signal `SIGRTMAX - 3`. That is refused if the program has threads or child processes of its own, or a lock on a file. |

A parked task keeps its mutexes and sockets until the lingerers have ended. So these then get 5 minutes, and four times as long after each time that was too little.
Split a task that cannot linger, if it is longer than the time between failures.

## A trunk's long task

Its open test was deleted when it began to pass, and is now `lingering_in_a_trunk`. As it stood it failed three times in six on a busy host, and the fault was the test's.
It ended the task as soon as `status` gave the trunk two machines, which is before the old node is asked to linger. A task that ends then is lost, like any that has ended since the last cut.
Waiting for the last entry of `history` to run still failed 4 times in 232, since the new attempt is listed only once it is saved. It now waits for that entry by its index, and passed 80 of 80 under load. At 6777516b it fails three times in three.
