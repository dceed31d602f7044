# Shared blocks, long histories and large results

## The problems

| What was seen | Cause |
|---|---|
| One 4 MiB buffer in 1,000 tasks made checkpoints of 4.3 GB, and a restore ran out of memory | Each record held a copy of every buffer in it |
| One 100 MiB buffer in 12 remote tasks failed under a budget of 512 MiB | So did each message |
| A coroutine that awaited 64 MiB stopped all checkpoints | Its history was in memory, was written whole each time, and was dropped past that size |
| One kill cost 20 attempts, and a result of 1,900 MiB got healthy machines blamed | The agent's thread replayed coroutines and wrote results, and did not answer meanwhile |
| A correct job failed its replay | The check hashed padding and unwritten bytes |

## Options

All were reasoned, and only the chosen ones built.

| For | Option | Verdict |
|---|---|---|
| Identity | A hash of the contents | Reads every byte before it can skip any. |
| | Turn a large argument into a promise | Gets eviction and relays for nothing, but does not help values that share a buffer. |
| | A name, given when a block is first saved or sent | Chosen. A block that is never saved or shared pays nothing. |
| Which blocks are live | Keep unshared blocks inside their value's record | Sharing that begins after the first save gives two copies. |
| | Walk every live value's buffers at each scan | Chosen. Two more cache misses a value, in batches of 32. The interval already follows the scan's cost. |
| Histories | Free what a checkpoint has written | The keeper deletes an abandoned checkpoint's files, and a coroutine can await any amount between two checkpoints. |
| | The worker appends to a file of the domain's own, and checkpoints hard-link it | Chosen. The write also slows a coroutine that outruns the disk. |
| Replay | As ordinary tasks, after the restore | Every promise that the coroutine ever made would need a claim. |
| | On helper threads, before the claims | Chosen. The whole job waits for the longest replay. |
| Its check | Never hash buffers | A coroutine that fills one from the clock would then give a mixture of two runs. |
| | Skip types with padding, and clear a coroutine's new buffers | Chosen. If buffers alone still differ, as with structs copied into a `buffer<char>`, the job goes back to its root. |
| Results over 2 GiB | Each machine writes the pieces that it has | Fastest, but a result would then lie on every machine, and each loss would need repair. |
| | Stream them through the first machine | Chosen. That machine's link and disk set the pace. |

## Results

The job with 1,000 tasks now peaks at 17 to 19 MiB resident under a budget of 256 MiB, with 11 MiB in the cluster's folder, programs included.
In the simulator, 200 tasks and 100 values that share 2 MiB over three domains move under 4.5 MiB (`SharedBuffer.CrossesToEachMachineOnce`).

## Wrong guesses

- A received buffer first took a new name when it was saved. Copies from different parts were then strangers after a restore, and were sent
  to each other's machines. They multiplied with each restore, until a seed of the simulator needed 28 MiB for a mesh of 2. A large
  buffer now keeps one name everywhere.
- The threads that replayed ended when they were done, and restored jobs crashed in `std::stoi`: the frame had kept the address of the thread's
  `errno`. The simulator, which has one real thread, could not see it. The threads now stay.
- Spills had no bound. The fault campaign's `driver`, which awaits 12 GiB with 4 MiB live, then filled most of a disk. They now have one, past which
  the history is dropped as before.
- A cut that waited for one long task kept every small task and value that died meanwhile, and failed a job that fitted. Only a
  blocked task had ever made a checkpoint give up. A domain now gives it up as soon as it is over its budget.

## The room for histories, in 0.4.0

All that it has awaited stays on the disk until it ends. A machine's histories take up to half of its disk's room, or a quarter if the job has several machines, whose copies take as much again. They leave 256 MiB free, and for the
next checkpoint twice the budget or a quarter of the rest, whichever is less. Past that they wait in memory, in up to a quarter of the budget, while half of it is free. Past that too, no checkpoint commits until the coroutine
has ended, and `status` says so. If within ten minutes of the last checkpoint the disk gains room for twice what is missing, the job goes back to that checkpoint, or to its root, and checkpoints go on.
It does not go back over the same work twice.
