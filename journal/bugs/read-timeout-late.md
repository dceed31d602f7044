# `job.read` noticed its timeout seconds late

- **Found by** a model testing the clients.
- **Showed as** 3 to 5 s for a timeout of 1 s, while the coordinator was paused.
- **Cause.** The session's search for a coordinator has its own patience.
- **Fix.** Python stops waiting for the session 0.45 s after the timeout, and ends it.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
