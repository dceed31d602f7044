# A killed Python's cluster ran on while a forked child lived

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** a folder that the next `Cluster` was refused.
- **Cause.** The session learnt of its caller's death only from its socket, which children share.
- **Fix.** It also watches the process that made the socket.
- **Test.** `EndingTest` in tests/python/test_settling.py.
- **Cost.** One idle thread in each session.
