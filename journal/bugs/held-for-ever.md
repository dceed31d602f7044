# A job hung at 3/4 of its budget if a running task waited for a held one

**Found by** models testing the core, with no fault. A task polled for a file that the job would write later, or consumers spun on a lock that a blocked loop held. e7665cb hangs in both ways too.

**Cause.** Only the stall breaker let live data pass the producers' level, and it waits for the whole job to be quiet.

**Fix.** One rule, in `budget/standstill.hpp`. While a machine holds tasks, pulls or credit and none of them goes on, it yields a sixteenth of the room above that level after 2 s, and another each time the wait has doubled.
The newest sixteenth goes to the task that the stall breaker would choose, so values that are read out of order still flow. After the last, at 36 hours, that task runs or fails the job.
A task that went on this way waits at its spawns from then on, in case it held a lock. Locks whose waiters sleep need no such wait; see [held-under-a-lock](held-under-a-lock.md).

**Why so slowly.** Nothing tells a poll from a consumer that takes long, and that consumer will need the room. Long tasks beside held producers are ordinary use, and polls are not.

| Considered | Why not |
|---|---|
| One time limit | It fails every job with a longer task. |
| Yield at once if tasks keep ending | A chain of short steps before the consumers looks the same. |
| Yield at once if only held tasks' readers keep the memory | Futures in a frame or on a stack cannot be seen, so it would cover gathers alone. |
| Measure from the memory in use when the wait began | Each consumer's temporaries would raise the level again. |

**Tests.** `Standstill.*` in `tests/sim/room_test.cpp` and `tests/core`, and `test_a_producer_is_not_held_under_a_spin_lock`.

**Cost.** After a minute in which nothing is freed, a slow task has 10/16 of that room left, and after an hour 4/16. If it needs more, a job that e7665cb finished now runs out of memory.

**Left.** The hang is now a wait, which is long for a nearly full budget. That test is in `tests/open/test_memory.py`. A task whose size is predicted to be far more than is free waits for the last step.
