# Long tasks and stuck tasks

**Problems.** A cut waited for every running task. Beside one of 15 s a job had no checkpoint, and with a kill every 10 s it kept no task in seven attempts.
And a task that never returned on one machine, in a read from a hung mount, held its job for ever.

## Saving a task that is running

| Option | Verdict |
|---|---|
| Hold every effect back until the task ends | Not built. A loop of spawns could not overlap with its children or keep to the budget, and a promise that is set early would wait. |
| Save only a task that has had no effect | Not enough for one that spawns and then computes, as most roots and coroutines do. |
| Give every plain task a history, and replay it in the restore | Not built. The whole job would wait for the replay, and a plain task cannot be suspended where its history ends. |
| **Save it as an ordinary task, whose arguments end with the promises that it made and a hash of its effects** | The loader, the claims and stealing need no change. It repeats its effects, muted, while the job runs. |

Hashing must begin before anyone knows that a task is long. So it is done only where it costs about a hundredth of the function's usual time. A function that then holds up a cut is hashed for its next 65,535 runs.
Arguments are consumed in place, so a bookmark keeps their addresses and a reference to each buffer, and gives those up when the task would overwrite one or needs the room.

A run that does not repeat sends the job to its root, since bytes that a correct program never wrote can cause that. Keeping the last checkpoint that has no such task would lose less, and was not built.

## A task that is stuck

| Option | Verdict |
|---|---|
| A time limit on every task, doubled at each restart | Not built. It guesses, and a task of an hour would take up to three. |
| Run it elsewhere, and take the first result | Not built. That needs a verdict on every effect of both runs, in the data path. The stuck worker would keep its handles, its locks and its coroutines for ever. |
| Rehearse it elsewhere with no effects, and if that ends, treat the machine as failed | Released, and [deleted](../bugs/rehearsal-spoils-a-file.md). A task's files, locks and child processes cannot be muted. [experiments/rehearsals.md](../../experiments/rehearsals.md) says where the code is. |
| **A growing time limit, only on a task whose thread shows no progress** | A wrong guess costs an attempt and never an answer. It needs no bookmark, room or second machine, so it also covers replays, pinned tasks and narrow trunks. |

The domains only report, and the coordinator judges. A task may wait for a lock that is held on another machine, and to stop it ends every task of the attempt. Only the merged tally shows whether anything else is at work.
A loop that sleeps and tries again may be stuck too, so it gets 30 times the patience and no exemption. The patience is the job's and not the task's, or a thousand tasks that each wait for a slow server would cost a thousand attempts.
A new coordinator begins again with 10 s.

## Wrong guesses

- **That a task which waits for memory could be passed like any other.** Cuts then followed each other for ever. They hid the stall from the supervisor, and each renewed the patience of an allocation that could not fit. Random seeds hung.
- **That one dummy cell could stand for all of a rehearsal's promises.** Assigning a future keeps its decoded value if the cell is the same, so a rehearsed coroutine read a stale one. Two seeds of 400 showed it.
- **That a spin lock for each task would be lost in the noise.** An exchange takes 6 ns here, and `empty` with checkpoints went from about 125 ns to 145. The worker now takes its bookmark with plain stores, and the housekeeper pays with `membarrier`.

The new seeds also found an older fault. Each cut wakes every worker, and with a fixed interval of a few milliseconds two of them handed the network's watch to each other for ever.
Their domain was never at rest, so a stall for memory was never broken. A cut that finds no work done since the last is now followed by 0.1 s without one.

## What it gives

On eight stand-in machines, the job had 19 checkpoints beside its task of 15 s. With a kill every 10 s its attempts resumed with 1,658, 3,074, 4,490 and then all 5,066 of the other tasks, as they do with no long task.
The long task itself ended only when the kills did, since each restarts every machine. With a hung mount on one machine of three, a job ended in 16 s, in its second attempt.

## What it costs

Only jobs with checkpoints keep bookmarks. Two savings were made against that cost, both from a profile of `empty`:

- Over half of `new_parcel` was reading the floating-point mode, to mask traps. Calls that do no arithmetic now leave it alone.
- The x87 flags were read before and after each task, at 3.7% each. They are now read after one only if it has changed the x87 mode.

| ns a task on one worker, with checkpoints, in turn | Before | After |
|---|---|---|
| `empty`, quiet machine: the biased lock and the first saving | 140, 139, 140 | 155, 155, 184 |
| `empty`, busy machine: and a short path for brief tasks with no buffers, and the second saving | 132, 130, 122, 141 | 123, 125, 103, 106 |
| The same, very busy | 140, 120, 143, 122 | 114, 137, 142, 165 |
| `coroutine`, busy | 288, 275, 344, 341 | 327, 325, 310, 305 |
| `wait-local`, very busy | 268, 283, 307, 256 | 267, 341, 256, 318 |
| `coroutine` with no checkpoints, busy | 255, 270, 278, 262 | 221, 238, 233, 242 |

The last form was not timed on a quiet machine, nor were its parts timed alone. A coroutine with checkpoints may be up to a tenth slower: it takes one more reference at each await.

`empty` is still far from 0.7 of oneTBB's. Its atomic updates are 19% of the samples, and the floating-point mode about 10%. Without any of either it would be at 0.85, and the rest is flat.
So the target needs fewer objects for each task: it now has a record, a parcel of arguments, a cell and a parcel for its value.

## The rules in 0.4.0

A checkpoint saves a running task as not yet begun, and a running coroutine as it was at its last await. So a failure costs the rest of the job only what it did since the checkpoint.

What the task had spawned and set is kept, with all that followed from it. The next run must do the same, and nothing happens twice.
If it does otherwise, the job starts again from its root, and its history names the task. That happens to one that passes on the time, or bytes that it never wrote beyond the first 256 KiB of its new buffers.

A checkpoint does wait for a task that:

| Has | Unless |
|---|---|
| Spawned, set a promise or called `ready` | It is a coroutine, or its function usually takes 1 ms or more, has yet to be timed on that machine, or has lately held up a checkpoint |
| Done much of that | Hashing it takes under a hundredth of the task's time, and it has made under 65,536 promises. A coroutine or an untimed function may always spawn 4,096 times, or pass on 4 MiB. |
| Overwritten an argument's buffer with `writable` | It got a copy, as it does if memory is plentiful, and its function is untimed or takes a hundred times as long as copying |
| Allocated or sent while memory was short | It is a plain task that took no buffer by value |
| To wait for memory | |

A task *shows progress* while it spawns, sets or awaits, reads or writes, or takes a twentieth of a core. The program's own threads and child processes count for a task that may be waiting for them.
Such a task is never taken for stuck, however long it runs. One that shows none is stopped, with the rest of its attempt and every process that its tasks have started, and then starts again:

| While | After |
|---|---|
| No task of the job or group runs, sleeps, waits with a time limit or waits for a lock on a file | 10 s |
| Some do, but none that shows progress is 10 s old | 5 minutes |

Each stop makes both times four times as long, so a task that only waits long does end. The job's history names the task and the machine, and a group's stop counts as `moved`.
The job then does without that machine for 30 times as long as the task had waited, if it can get enough others within 3 s. Other jobs go on using it.

That holds for pinned tasks, for a coroutine's replay, and with `--no-checkpoints`, where the job starts from its root. A direct run stops nothing.

A task holds its job up for ever, as [`troth why`](../../docs/programs/debugging.md) shows, if it computes or writes for ever, or is stuck on every machine that the job can use.

## Bookmarks and lingering, in 0.4.0

Each worker keeps a *bookmark*: how its running task began, or with what its coroutine resumed, and a hash of its effects since. A cut that has waited 0.25 s for that task, or 1 s
after an effect, records it from the bookmark, and the task goes on in the next epoch. After a restore it starts again, and its earlier effects are compared and not carried out.

When an attempt ends, a plain task that has had no effect *lingers*. Its domain is sealed, parks its other workers, frees its large values, and writes that task's value to a file with a hash of its arguments and inputs.
The next layout lists the lingerers by name. A task of such a name is sent to that machine, and lies in no queue until its lingerer is over. It then returns the value if the hash is its own, and otherwise runs.
The keeper audits the old program first, and keeps the file until a cut has the value. [The journal](../recovery/lingering.md) has the reasons.

Each domain reads in `/proc` whether its long tasks show progress, and says so in its tally. If one shows none, the coordinator stops the attempt, and the job does without that machine for a while.
Long tasks has the times and the limits.
