# What the path between domains cost, and why

Five small benchmarks over TCP (8 nodes of 2 workers, 16 cores) were profiled and traced. Most of the loss was not in sockets.
Timings are from a quiet machine, as median (range) of six runs in a shuffled order unless stated. Profiles, and the first trace, are
from a busy one.

## `tiled-lu`: nothing left until everything had

The guess was fresh memory and copies. A trace showed instead that seven domains were idle for the first 85 ms of 275. One task
spawns 38,024 others in 28 ms, and the agent turned every one into a message before it wrote any.

Now it serves the network after every 256 commands, and commands that move values pass those that move tasks. Each drain still
finishes all that was posted before it began, which is what a checkpoint's cut relies on. Efficiency went from 49% (40 to 50, three
runs) to 59% (48 to 67) in the same sitting, and 65% (63 to 70) in a later one.

What is left, from three traces: tasks take 54 to 55 µs and not 50; the first 40 to 60 ms run at about 60%, while 38,024 tasks and their
attaches are made and read; the middle runs at 80 to 87%; and in the last 20 ms half of the domains have finished. Sending 32 KiB tiles
is about 5% of the CPU. To reach 86% the start must nearly vanish, so the next thing to try is one message for a run of tasks, with one
handle for an input that they share.

## `hot`: a woken thread behind a spinner

It took 2 to 8 ms, with some domain starting 3 to 5 ms after the rest. That is a time slice. The kernel often wakes a thread on its
waker's core, and there a spinning worker kept it waiting. Longer spins are the likely reason that it had become worse than the baseline.

| Variant | ms |
|---|---|
| As it was | 7.8 (7.5 to 8.2) |
| BBR over loopback, not Reno | 6.6 (4.2 to 9.2) |
| No limit on unsent bytes | 7.0 (3.5 to 12.5) |
| Less memory touched ahead | 7.1 (4.0 to 7.8) |
| **Spinners yield every 10 µs** | **2.5 (2.2 to 2.8)** |

Yielding that often cost `hop` 2 µs, so the interval is 30 µs. It also gave cores to the thread that touches memory ahead, and
`tiled-lu` fell to 61% (39 to 68). That thread now keeps a short lead while no worker sleeps; with a short lead it was 67% (61 to 69).

What is left: the home writes seven copies of 256 KiB one after another, the last at 1.2 to 1.9 ms, and each domain then needs 0.5 ms for
its thousand readers. Writing outside the agent's lock would let both of the home's workers send.

## `metg`: the agent's own look

Every delay in a stencil reaches the neighbours. Eight agents that each looked in once a millisecond, and took a worker's core to do so,
were such a delay: 50 µs (43 to 58), against 42 (37 to 46) with a look every 4 ms. The gap now doubles up to 4 ms while workers keep
pumping and none sleeps. The price is that a message can wait that long, once, if all of them then begin long tasks.

The target of 30 µs is below what bare MPI took on such a machine (38). A domain's two sends of a step are made in turn by one worker, so
here too the next step is to write outside the lock.

## `wait-remote`: cache misses

Queueing each small message as a chain was a tenth of the CPU. Such messages now go straight into the stream. The rest was waiting for
cache lines: the agent touches cells that a worker wrote, and links that it last saw thousands of messages ago. It now prefetches
for the commands and messages that come next. Together they gave 9,800 ns (9,400 to 10,400, three runs) against 12,300 (12,300 to 12,600).

The profile is now flat: the directory and the exchange have about a fifth of it, the transport's own code under 2%, and the worker that
waits for the one agent much of the rest. A wait is a handle, an attach, a value and a release, with a link made and freed at each end, and
even in shared memory it cost 2,200 ns. So 3,000 needs fewer messages: a handle that carries its attach, and a value that carries its release.

## The H-LU on stand-in machines

In one profile of 32,768 unknowns on 8 domains of one worker, the kernel's sends had 4.8% of the CPU, its receives 2.1%, page faults 4.4% and
polling 2.2%. None of the transport's own functions had over 0.3%. Loopback copies each byte twice whatever the sender asks for, so what is left
to win there is in sending fewer bytes and touching less fresh memory.

## From the wire to a task, on a long path

- The agent's thread used to leave the socket to the workers if any had passed by lately. With one busy and seven asleep, a message waited
  for the end of that one's task. It now watches whenever a worker sleeps and none searches. This was found by reading, and not measured.
- A sleeping domain needs two wakeups for each message. Over an emulated link of 350 µs each way, `hop` took 463 µs (454 to 467, three runs). With one
  worker spinning, as long as another sleeps, it took 385 (382 to 388). A small H-LU on such a link did not change (1.79 s), being short
  of cores and not of time. Neither change has been tried on real machines.

## A look at the clock after each task

Beside the baseline, `wait-local` over TCP had got worse. A profile gave a fifth of every brief benchmark to the clock, which a worker read after each task to
know whether to serve the network. It now reads it after 2 µs of estimated work. Seven alternating runs on 16 cores, as median (range):

| `troth-bench`, 8 × 2, TCP | Before | After |
|---|---|---|
| `empty`, ns | 178 (133 to 185) | 138 (114 to 160) |
| `coroutine`, ns | 330 (250 to 344) | 271 (235 to 299) |
| `forward`, ns | 80 (71 to 107) | 59 (56 to 76) |
| `long-chain`, ns | 237 (172 to 271) | 204 (165 to 232) |
| `wait-local`, ns | 369 (320 to 461) | 308 (286 to 547) |
| `metg`, µs | 34 (29 to 37) | 33 (31 to 36) |
| `tiled-lu`, % | 52 (44 to 54) | 50 (44 to 65) |

The first version skipped the look even with messages to send. A brief task's spawns then waited out the long task after it, and `metg` went from 22 to 24 µs up to 24 to 31.
The clock is too small to explain the gap to the baseline, which shows only within `troth-bench all`: alone, `wait-local` took 297 ns.

## What did not help

| Tried | Result |
|---|---|
| Keeping the agent on one worker, for its cache | `wait-remote` 10,000 ns against 9,800; the other four within their noise |
| Never waiting for company; a quarter as long; not for control messages | Simulated H-LU on 32 machines: 3.00, 2.94 and 2.96 s against 2.93 |
| Reno over loopback | Kept, since pacing has no purpose there, but no benchmark moved beyond its noise |
