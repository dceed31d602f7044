# `job.read` noticed its timeout seconds late

- **Found by** a model testing the clients.
- **Showed as** 3 to 5 s for a timeout of 1 s, while the coordinator was paused.
- **Cause.** The session's search for a coordinator has its own patience.
- **Fix.** Python stops waiting for the session 0.45 s after the timeout. The next call first takes the late reply.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
- **What failed.** At first it ended the session. A client that polled then never got past a paused keeper, since each new session began there.
