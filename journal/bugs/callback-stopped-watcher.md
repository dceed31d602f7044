# `sys.exit` in a callback hung every other future

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** a wait without end.
- **Cause.** The thread that settles futures caught only `Exception`.
- **Fix.** It logs whatever a step raises, and goes on. The job's other callbacks run too.
- **Test.** tests/python/test_settling.py.
- **Cost.** None.
