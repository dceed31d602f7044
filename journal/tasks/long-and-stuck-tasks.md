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
