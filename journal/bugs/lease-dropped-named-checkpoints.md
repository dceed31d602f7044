# A named cluster lost the checkpoints in its `--checkpoint-dir`

- **Found by** a model checking clients' records against the promises.
- **Showed as** a held job that began at its root after Python's `shutdown`, or after one `troth run --dir`.
- **Cause.** A keeper that lasts for one command took that to mean that its folder does too.
- **Fix.** The lease tells it whether the folder stays.
- **Test.** `EndingTest` in tests/python/test_settling.py.
- **Cost.** None.
