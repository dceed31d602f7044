# A producer that was held back under a mutex hung its job

**Found by** a model testing the core, with no fault. A loop read blocks under a library's mutex, which its consumers took too. It hung at 3/4 of the budget, on any number of workers.

**Cause.** The loop waited inside an allocation for its consumers, and they for its mutex. They counted as running, so neither its patience nor the stall breaker ever acted.

**Fix.** A blocked task looks every 0.4 s for threads that sleep on a mutex of its own. The kernel tells each thread's futex, and a `pthread_mutex_t` names its holder.
Such threads do not count as running, so after a second in which nothing runs and nothing is freed the task goes on.
From then on it reserves its next allocation when it spawns or sets a promise, where it has usually let the mutex go. Without that it would take the mutex back before a waiter woke, and fill the budget.
If it never lets go, it goes on to the limit and fails there with "out of memory".

At first the program's own threads were counted too, and one that waited cancelled out a worker that ran. A model that reviewed it failed a job with a slow consumer so. Only workers count now (`test_a_loop_waits_though_a_thread_of_its_own_wants_its_lock`).

A plain time limit was the other design. It cannot tell this from a consumer that takes long, and would let producers fill the room that such a consumer needs.

**Tests.** `test_a_producer_is_not_held_under_a_lock_that_its_consumers_want` and `test_a_loop_under_its_consumers_lock_ends_or_fails`.

**Cost.** A blocked task reads a file in `/proc` for each thread of its node at each look. A task in this state stalls for 1.4 s once.

**Left**, in `tests/open/test_memory.py`: other kinds of lock, such as spin locks, `std::shared_mutex` and `std::call_once`. Most do not record their holder.
A job whose worker wants the mutex, and whose consumers are slow and on another machine, now runs out of memory where it hung. That has no test yet.
