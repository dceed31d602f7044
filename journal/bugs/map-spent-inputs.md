# `map` gave an iterator of inputs only to its first job

- **Found by** a model checking clients' records against the promises.
- **Showed as** later jobs that failed for lack of a file.
- **Cause.** Each `submit` was passed the same iterator.
- **Fix.** It is made a list first.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
