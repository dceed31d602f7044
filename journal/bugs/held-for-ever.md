# A job hung at 3/4 of its budget if a running task waited for a held one

**Found by** models testing the core, with no fault. A task polled for a file that the job would write later, or consumers spun on a lock that a blocked loop held. e7665cb hangs in both ways too.

**Cause.** Only the stall breaker let live data pass the producers' level, and it waits for the whole job to be quiet.

**Fix, in part.** One rule, in `budget/standstill.hpp`. While a machine holds tasks, pulls or credit and none of them goes on, it takes a step after 2 s, and another each time the wait has doubled.
The task that the stall breaker would choose gets up to two sixteenths of the room above that level, so values that are read out of order flow, and a spin lock is let go. Small values and spawns get a sixteenth at each step.
All others wait for the last step, at 18 hours. After 36, the best task runs or fails the job.
A task that went on this way waits at its spawns from then on, in case it held a lock. Locks whose waiters sleep need no such wait; see [held-under-a-lock](held-under-a-lock.md).

A gather of small values need not wait. If one task's inputs take half of the budget, it lacks only what held tasks of its machine make, and that fits, they all go at the first step. At first large values went too. A model that reviewed it failed a job so, in which the gather's own output and a task of 4 s both needed the room, and that was undone.
Tiny values are counted by their producers' predicted size, since a list's own size leaves them out.

**Why so slowly.** Nothing tells a poll from a consumer that takes long, and that consumer will need the room. Long tasks beside held producers are ordinary use, and polls are not.

| Considered | Why not |
|---|---|
| One time limit | It fails every job with a longer task. |
| Yield at once if tasks keep ending | A chain of short steps before the consumers looks the same. |
| Yield at once to any task that lets a reader run | The first stage of a pipeline always does, and the second stage's outputs would take a slow consumer's room. |
| Measure from the memory in use when the wait began | Each consumer's temporaries would raise the level again. |

**Tests.** `Standstill.*` in `tests/sim/room_test.cpp` and `tests/core`, and `test_a_producer_is_not_held_under_a_spin_lock`.

**Undone.** At first every producer got a sixteenth at each step, and small ones three. A model that reviewed it failed a job so whose consumer slept for 18 s and then took 14 of 64 MiB, and which e7665cb finished.
The test of credit beside a poll went with it.

**Cost.** A slow task beside a blocked loop has 14/16 of that room left, and less beside small values. If a gather passes its inputs on to what also waits for the slow task, that task has only what is left.

**Left** until [eviction](../memory/eviction.md). Other live data of large values still stops near 3/4 while a task polls, for 18 hours: whoever gathers it. That test is in tests/cluster/eviction/test_eviction.py.
No wait is right for it. Take two programs that fill 58 of 64 MiB beside a task that sleeps. In one, that task polls for the filling's end. In the other it wakes after a time T and needs 14 MiB for a moment, before the 58 can be freed.
The runtime sees the same of both until T, so if it yields after any time it fails the second with a longer T. Only taking the room back would serve both, by moving values to the disk.
A task whose size is predicted to be far more than is free waits for the last step.
