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
| A time limit, doubled at each restart | Not built. It guesses, and a task of an hour would take up to three. |
| Run it elsewhere, and take the first result | Not built. That needs a verdict on every effect of both runs, in the data path. The stuck worker would keep its handles, its locks and its coroutines for ever. |
| **Rehearse it elsewhere with no effects, and if that ends, treat the machine as failed** | The two runs are the evidence. Ending the attempt then frees everything and mixes nothing, as for any failure. The task runs a third time, and the job restarts. |

## Wrong guesses

- **That a task which waits for memory could be passed like any other.** Cuts then followed each other for ever. They hid the stall from the supervisor, and each renewed the patience of an allocation that could not fit. Random seeds hung.
- **That one dummy cell could stand for all of a rehearsal's promises.** Assigning a future keeps its decoded value if the cell is the same, so a rehearsed coroutine read a stale one. Two seeds of 400 showed it.
- **That a spin lock for each task would be lost in the noise.** An exchange takes 6 ns here, and `empty` with checkpoints went from about 125 ns to 145. The worker now takes its bookmark with plain stores, and the housekeeper pays with `membarrier`.

The new seeds also found an older fault. Each cut wakes every worker, and with a fixed interval of a few milliseconds two of them handed the network's watch to each other for ever.
Their domain was never at rest, so a stall for memory was never broken. A cut that finds no work done since the last is now followed by 0.1 s without one.
