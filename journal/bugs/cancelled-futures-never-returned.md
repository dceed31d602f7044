# `wait` never returned futures that callbacks had cancelled

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** 19 of 200 futures that were cancelled and still waited for.
- **Cause.** Each `cancel` ran the next job's callbacks inside the last's, until a `RecursionError` skipped the telling of waiters.
- **Fix.** Waiters are told first. Callbacks go in a queue for their thread, and never nest.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
