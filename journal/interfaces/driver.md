# The driver

## The problem

`troth::run` owns the process, is called once, and prints its result. A model that tried Troth as a solver team would put that first among its reasons not to adopt it.
Messages were no answer: a turn takes some tens of milliseconds, since each is synced on two disks, and carries only bytes.

A driver's calls are not synced, so three things had to hold without that: no remote is lost, the driver's memory is bounded, and a value that `get()` has returned is never contradicted.

## Where the tasks run without a cluster

| Option | Verdict |
|---|---|
| In the driver's process | Not built. A node takes the standard input, signal handlers and limits. Tasks would also see what `main` had changed, which they cannot on a cluster, so the bits could differ. |
| In a second process of the same program, over a socket | Chosen. It is the cluster's path with fewer hops. A call and its get take 14 µs against a target of 20, so shared memory was not needed. |

## How a call enters a job

| Option | Verdict |
|---|---|
| A task that waits as `receive` does, spawns a batch, and passes a table of futures to the next | Not built. Each batch copies the table. Worse, it needs a free worker: with one long task on the root's machine, no other machine would get work. |
| A thread that acts while it holds the housekeeper | Chosen. Only that housekeeper begins an epoch, so a batch lies wholly on one side of each cut with no new protocol. |

Each remote is a task that never runs, as a memo's entry is. So is the position in the driver's log. No line of the scanner, the saver or the loader changed, and a cut writes only the names that are new.
Gets are in no checkpoint. The desk polls the cell, at an eighth of the time waited so far and at least each millisecond. A waiter would have needed a task, and so a worker.

## Never contradicted

| Option | Verdict |
|---|---|
| `get()` waits for a commit | Tens of milliseconds each |
| Keep a digest until a commit has the task that answered | The driver cannot tell which answers a restored cut has, and the remote may have been released by then |
| Put the digest in the log, behind the answer | Chosen. A frame that is sent after the value came is in no cut that lacks the value. So position alone says what to compare, and the remote's release comes later in the log. |

The driver compares, and not the desk, because only it has the type. Bytes alone would fail a correct job whose structs have padding.
A replay is as serial as the first run was, since it waits at each digest.

If every copy of a checkpoint is lost, all older remotes are dropped, even those that an older cut still has. Their digests have been forgotten, so a rerun could not be checked.

## What a get waits for

Nothing may leave a job before its machines' programs and libraries are checked. These are medians on two stand-ins, on four cores of a busy host, for a program of 22 MB:

| Check | A call and its get |
|---|---|
| The keepers' audit, as for an emitted file: each reads and hashes the program again | 9.2 ms |
| The program is hashed once, into sealed memory that the nodes run from. A wave of the domains compares the libraries that tasks have opened. | 0.52 ms |

Both halves changed together, so their gains are not known apart. At 0.16 ms a MB on each of two machines, the reading is most of it.
On 32 quiet cores it takes 0.40 to 0.48 ms on two stand-ins and 0.52 to 0.59 on four, where Dask takes 10.6. What is left is about nine wakeups: three each way through `troth link` and the keeper, the worker, and the wave.
A line straight to the node would save four, but needs a second port and its own authentication.

Every job could run from sealed memory, and would then need no audit of its program at each cut. That was not tried.

## The log's bound

It holds 32,768 frames, and asks for a cut at half. Calls that are not awaited then run at 260,000 to 290,000 a second. Without the request they would get 16,000 for each interval, which is 0.7 to 20 s.
At first a large argument made every later call wait for its commit, so an array of 1 GB went in at 0.17 GB/s on the busy host. Small calls now pass it, which gave 0.45.

## Large arrays

On 32 quiet cores, 1 GB went in at 0.40 to 0.46 GB/s, and out at 0.22 to 0.64. The keeper's malloc maps every block over 32 KiB, so each piece of 256 KiB was mapped, cleared and unmapped.
With one buffer for the line, and socket buffers of 1 MiB, it is 0.82 to 0.95 and 0.77 to 0.87. The two were not timed apart. That still misses 1 GB/s, where the same line with no TLS and no hops gives 3.3 to 6.
One thread reads each record of 16 KiB, decrypts it and passes it on, while a checkpoint saves the same array. Which of those is the limit was not measured.

## Idle jobs

An idle job bids with the least priority, so the existing final cut and allotment do the rest. A hold would have needed a second kind, to tell it from the user's. This replaced the Python package's own holds, which helped only jobs of one `Cluster` object.

**A wrong guess** was that a woken job need only outrank the borrower while that runs. The borrower stopped, its claim on its machines then counted as an equal's, and it started again: 14 attempts in 3 s. The loan now covers claims too.

**A stale word.** A node that hung just before a message came left its last tally, which said idle. After 2 s the job was idle again, lost its machines to another, and never read the message. Up to 64 machines the hang is found at about the same moment, and in larger clusters later. Now an attempt that has had a call, and ends with no final cut, wakes its job.

## What a tester found

A model that had not written it tried the first version.

| Found | Now |
|---|---|
| After the loss of all checkpoints, a call that nobody awaited never ran, and the program exited with 0. So it did if the job failed during the destructor. | `finish()` throws, and the destructor exits with 1 |
| On one host, a task that read the standard input gave its value before the job failed | The desk looks first |
| A forked child kept the node alive, and with SIGCHLD ignored a crash counted as success | The node watches the driver's process, and says itself that it is done |
| Calls that were placed on another machine piled up there until its memory was full, since the desk counted only its own domain's tasks | The wave that compares libraries also counts them all |
| In 2 of 30 holds, a get returned a value that the final cut lacked, so a task that reads the clock ran again | No value is taken during a pause |
| A call from another thread during `finish()` went behind the closing frame, and never ran | It is refused |

It also made 58,000 gets and 700 emits through 58 faults of 17 kinds, and all were right.

## Left out

Groups decide who can read a result while the job is quiet, and a driver can add a reader at any time. So its job has none.

## The parts in 0.4.0

| Step | Where |
|---|---|
| The driver starts one process: a node on this host, or `troth link`. That submits the job, and carries a *line* to each new attempt through the root's keeper, under the cluster's TLS. | `runtime/driver/companion`, `cli/commands/link_command`, `keeper/node/desk_door` |
| Calls and releases go into a log, and stay until a synced checkpoint has them. So does a hash of each value that `get()` has returned, which a later attempt must match before it is sent anything newer. | `runtime/driver/dialogue` |
| A thread of domain 0, the *desk*, spawns the calls and answers gets, whatever the workers are doing. | `runtime/node/driver_desk` |
| Each remote, and the position in the log, is a task that never runs. Checkpoints save those as any others. | `runtime/driver/remotes` |

A call waits if the driver is some thousands of calls ahead of the workers, or 16,000 calls or 256 MiB ahead of the last checkpoint. Nodes run the program from a sealed copy in memory.

## Speed on 32 quiet cores, against the targets

`build/bench/calls-bench`, directly with 8 workers, and under `troth drive` on two stand-ins of 2 workers. These are ranges of three runs on 32 quiet cores of an AMD EPYC.

| | This host | A cluster over loopback | Target |
|---|---|---|---|
| A call and its `get()`, median | 14 to 15 µs | 0.43 to 0.48 ms, and 0.52 to 0.56 on four stand-ins, which misses | 20 µs; 0.5 ms |
| Calls that are not awaited, a second | 420,000 to 490,000 | 260,000 | 100,000 |
| An array of 1 GB, in; out, in GB/s | 3.3 to 5.5; 4.2 to 6.0 | 0.82 to 0.95; 0.77 to 0.87, which miss | 1 |
| The driver's peak MB after 10,000 calls; a million | 5 to 6; 6 to 8 | 10; 16, when its log is full | The same |

A first run, which is left out, moved arrays as slowly as 0.4 GB/s on that virtual machine. Dask 2026.8 takes 10.6 ms for a call and its result there (`bench/peers/dask_calls.py`). Ray was not measured.
