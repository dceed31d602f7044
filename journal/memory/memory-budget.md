# The memory budget

## The problem

The first design held back a task if its kind was known to write more than it read, resumed held tasks in order of
spawning, and let every domain run its first one whenever the job went quiet. Reading it showed six ways to a false
"out of memory" or an overshoot. They were reasoned and not run on that design; each is now a case in
tests/budget/pressure.cpp.

| Case | What would go wrong |
|---|---|
| 16 workers, 8 MiB values, 64 MiB | Nobody knows the size yet, so all start, fill memory and sleep in their allocations. No worker is left for the consumer. |
| `backwards`, `shuffled` | Newest-first scheduling fills memory with values that are read last, and spawning order then adds more. |
| `shared_input` | A producer that reads a large shared value passes for a consumer. |
| `promised`, `unplaced` | The setter's copy is evictable, so it never feels pressure, and the home is flooded. |
| `three_inputs` | Every task whose input was evicted fetches and pins it again at once. |
| Large remote values | Each offer allocates its whole block on arrival. |

## Options

| For | Option | Verdict |
|---|---|---|
| Unknown sizes | Run one task of each kind first | Serialises long tasks that allocate at their end. Reasoned. |
| | Unwind the task and run it later | Its promises have moved, and user code may catch. Reasoned. |
| | Block it, and rank it with the held tasks | Chosen. Blocked workers count as idle, and one goes on if ready tasks have nobody else. |
| A stall | Every domain runs its first | The domains that are not wanted fill up. Reasoned. |
| | Walk back from the root, depth first | Right for any graph, but a message for each edge. Reasoned. |
| | One task in the job, whose reader lacks the fewest inputs | Chosen. 1,280 values of 512 KiB took 1.3 s in order and 2.1 s backwards on one node, and 2.8 s and 5.1 s on four, on a loaded host. |
| Flooded homes | The home delays taking a set | A checkpoint waits for sets to land. Reasoned. |
| | A window of credit at the sender | Chosen. |

One task for each stall would all but stop a job whose live data is 80% of the budget. So the ceiling rises by a quarter
of what is left: at the first stall, after eight new highs, and after 64, 256, ... stalls. The `small` H-LU, which peaks
at 327 MB when free, took 28.5 s with 4 GiB, 28.7 s with 450 MiB and 29.8 s with 300 MiB, side by side on a host with a
load average of 340.

## Wrong guesses

- Tasks that had only to fetch inputs again were ranked first. In `two_stages` they are producers, and the job failed.
  Ranking by use did not cure it: they had been classed before their kind's size was known. A reservation that turns out
  short is now asked for again.
- `two_stages` then had 104 MiB resident on 64. I suspected holes in the heap, but the heaps peaked at 56 to 64 MiB. It was
  the transport's copies of gets, 4 MiB for each pull. One window of 2 MiB a peer gave 76 to 87 MiB, and 1 MiB gave 72 to 79.
- The test over 100 jobs first kept every job, and failed: two keepers grew from 10.6 to 14.3 MB. It now deletes each
  job, with the same limit. That is a weaker test, and the growth is not fixed: a second run without the deletes gave 10.8
  to 15.0 MB. The jobs' records are the suspect, but 70 kB a job is far more than one record. Most was the allocator: with one malloc arena and a fixed
  threshold for mapping, the same 60 jobs add 1.5 MB rather than 4.2 (the arena alone 1.8, the threshold alone 2.8). The test that keeps
  its jobs is back, with its first limit.

## Resident memory, freed promises and arguments

The budget counted blocks in use and every cell ever touched. That was wrong both ways: values of shifting sizes left twice the
budget resident, and a value of 300 MiB was refused under 512 MiB after 1.9 million promises had been freed.

| For | Option | Verdict |
|---|---|---|
| Holes in the heap | Return each large range as it is freed | Every reuse then pays a first touch, 3 to 5 ns a byte, in jobs that have room. Reasoned. |
| | Charge the budget for all that is resident | Fails jobs whose live data fits. Reasoned. |
| | Return free pages, largest ranges first, only while over the budget | Chosen. It costs a job with room one comparison for each trip to the main store. |
| Freed cells | Stop charging them | They stay resident, so the bound is lost. Reasoned. |
| | Count each page's live cells | An atomic update on every task's path. Reasoned. |
| | Search the free list for whole pages when memory is short | Chosen. Each page keeps its highest generation. |
| Arguments | The sets' credit | Chosen. A kind that has sent large arguments is held before it starts, and a loop waits inside `spawn`. |

With 64 MiB, `pressure shifting 41943040 5` peaks at 75.9 MiB resident and `after_promises 58720256 1` at 72.5 MiB. A job that
holds 4 KiB peaks at 19.5 MiB, most of it the program's own pages.

A placed recursion failed because tasks that hop between machines unfold breadth first. My first fix started the spawning tasks
locally but left their place in the spec. The sums that they spawned inherited it, and the job still failed at 140 MiB.

## The program's own pages

A node may have 10 MiB resident beyond its budget. `pressure all_live 65536 940` fills 64 MiB by design, and beside checkpoints it once
came within 0.03 MiB of that bound. I suspected the savers' buffers, but they were 0.5 MiB. Unchanged pages of the program and of
the C library were 7.4 MiB, and they grow with the code.

| Option | Verdict |
|---|---|
| Unmap them once in every node, before its workers start | In 25 runs each, the margin rose from 0.3-1.9 MiB to 2.8-3.5. A trivial job went from 424 page faults and 7.1 ms of CPU to 518 and 8.9. |
| Do so only under a budget of at most 128 MiB | Chosen. Beside a larger one the gain is under 2%. |
| Trust the segments' flags, without asking the kernel which pages are the file's | It would remove a debugger's breakpoints, and zero a packed program. Reasoned. |

## The rules and limits in 0.4.0

From three quarters of the budget, tasks that make more data than they free are held back, so that those which use it can catch up. Held tasks resume by priority, and `troth status` counts them.
Loops of spawns are slowed too, and copies of other machines' values are dropped.

If everything left to run is held, Troth lets tasks go one at a time, so live data may fill the whole budget. A task that polls or spins on a lock looks as if it may yet free memory,
so the held ones then get the last quarter only slowly, over up to 36 hours. Wait on a future instead. A task that was merely slow, and then needs more than is left, fails its job.

A job fails if one value, one task's inputs, or all that cannot be evicted does not fit, or if the disk takes no more:

    out of memory: live data needs 67217088 bytes (64.1 MiB), and the budget is 67108864 bytes (64.0 MiB); raise --memory or add machines

The first size is what it needed when it stopped, and it may need more to finish. The message goes on to name the promises that hold most.

If checkpoints are on tmpfs, they and the job may together take about 94% of the machine's memory, or of its cgroup's limit. One that would not fit is left out, and `troth status` says so.
If the job grows into their room they are deleted, and a failure may then cost all its work. Other jobs' files, inputs and results are not counted.

- A task that makes values of under 4 KiB in a loop, without spawning, is not held back. It fails the job after 3 s over the budget, or at once if over by both 16 MiB and an eighth.
- A loop that leaves its readers no worker sends what it makes through the disk. Coroutines that started on its worker cannot run until it ends
  or awaits, unless they have the hint [`any_worker`](../../docs/programs/api.md).
- Values that are read in another order than they were spawned in may go through the disk too. Give priorities in the order of reading.
- Values whose futures form a cycle stay until the job ends.
- Up to three large buffers that arrive in one value may share memory, which is freed with the last of them.
- Freed memory goes back to the system by whole pages. Smaller holes, beyond an eighth of the budget, count as live data.
- An ended job takes about 12 kB in the coordinator until `troth delete`.
