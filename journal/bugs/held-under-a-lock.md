# A producer that was held back under a mutex hung its job

**Found by** a model testing the core, with no fault. A loop read blocks under a library's mutex, which its consumers took too. It hung at 3/4 of the budget, on any number of workers.

**Cause.** The loop waited inside an allocation for its consumers, and they for its mutex. They counted as running, so neither its patience nor the stall breaker ever acted.

**Fix.** A blocked task looks every 0.4 s for threads that sleep on a mutex of its own. The kernel tells each thread's futex, and a `pthread_mutex_t` names its holder.
Other locks name no holder. Their waiters count if every thread in the program's code sleeps on a futex of this process with no time limit, the same in two looks.
Such workers are at rest, so the stall breaker lets the task go on once the whole job is quiet.
From then on it reserves its next allocation when it spawns or sets a promise, where it has usually let the mutex go. Without that it would take the mutex back before a waiter woke, and fill the budget.
If it never lets go, it goes on to the limit and fails there with "out of memory".

At first the program's own threads were counted too, and one that waited cancelled out a worker that ran. A model that reviewed it failed a job with a slow consumer so. Only workers count now (`test_a_loop_waits_though_a_thread_of_its_own_wants_its_lock`).

At first, too, the task went on by itself after a second in which its own machine did nothing. The same model failed a job so whose consumers were slow and on another machine.

A plain time limit cannot tell this from a consumer that takes long. A slow one covers waiters that spin; see [held-for-ever](held-for-ever.md).

**Tests.** `test_a_producer_is_not_held_under_a_lock_that_its_consumers_want`, `test_a_loop_under_its_consumers_lock_ends_or_fails`, `test_a_loop_under_a_lock_that_names_no_holder_ends_or_fails` and `test_loops_that_share_a_lock_wait_for_slow_consumers_elsewhere`.

**Cost.** A blocked task reads files in `/proc` for each busy thread of its node at each look. A task in this state stalls for 0.4 s once, and for as long as any other task of the job runs.

**Left** until [eviction](../memory/eviction.md): a loop that spawns under the lock too never calls the runtime without it. It takes the lock back before a waiter wakes, and fills the budget.
