# A job that is bound to fail runs on

**Open. Found by** models testing the client; see [errors-without-a-thrower](errors-without-a-thrower.md).

**Cause.** A task passes on a failed input only when all of its inputs are set, so one slow input holds the error back.

**Tried.** Whoever sets a failure first follows its readers, and theirs, as long as each is a plain task whose earlier inputs are sound. If that leads to the job's result, the job fails at once, with the message that it would have ended with.
The walk is safe, since none of those tasks can run before the set. The code is `experiments/end-doomed-jobs.patch`. On the simulator, a task's second input throws after 1 ms, and its third takes 20 s:

| Case, 20 seeds each | Without | With |
|---|---|---|
| The first input is set by then | Fails after 20 s | Fails at once |
| It is set 8 ms later, or the thrower is on another machine, or the root is a coroutine | Fails after 20 s | The same |
| The first input takes 1 ms too, and the third is deadlocked | All report the deadlock | 18 report the error, and 2 the deadlock |

**Why it was not kept.** Which error a job reports came to depend on timing, and only jobs on one machine with no coroutine in the way gained.
To look again at every set, and across machines, would mend the last row. But a second set in a later input would still race with the error, and a coroutine may catch it.

**Test.** `test_a_job_that_is_bound_to_fail_does_not_wait_for_its_other_tasks`, in tests/open.
