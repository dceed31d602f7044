# A task that waited for its own worker's coroutine hung in silence

**Found by** the model that [kept coroutines on their workers](../tasks/coroutines-keep-their-worker.md).

**How it showed.** A coroutine held a semaphore across an await, and its worker's next task waited for that.

**Cause.** Only that worker may resume the coroutine.

**Fix.** A direct run fails, and names the task, once no thread of the program can run again. On a cluster the attempt is stopped after 10 s, as for any stuck task, and the history names it. Another attempt may end, so it is not failed.

**Test.** tests/cluster/guests/test_waits.py.

**Cost.** A look in `/proc` twice a second, while a coroutine is ready behind a running task.

**No more is possible.** To resume the coroutine on another thread, or inside the task, can give a wrong answer through `thread_local` variables. And a task that polls looks like one that computes.
