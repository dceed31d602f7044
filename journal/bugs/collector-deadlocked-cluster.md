# Python's garbage collector deadlocked a `Cluster`

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** no future being settled after an unfinished `map` in a cycle was dropped.
- **Cause.** Its finaliser cancelled a job in the thread that held that job's lock.
- **Fix.** `Job`, `Link` and `Cluster` have no locks of their own. Reports are ordered by a counter, and settling twice does no harm.
- **Test.** In tests/python/test_settling.py, a job is used again before each line of one of its calls.
- **Cost.** None.
- **What failed.** Cancelling from another thread was weighed. It would not have covered a user's own `__del__`.
