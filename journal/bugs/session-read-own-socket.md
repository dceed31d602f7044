# `submit(options=["--stdin"])` never returned

- **Found by** a model checking clients' records against the promises.
- **Showed as** a hang.
- **Cause.** The session read its own socket as the job's input.
- **Fix.** It is refused, with the advice to give `stdin=`.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
