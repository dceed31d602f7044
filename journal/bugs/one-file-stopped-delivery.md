# One emitted file that could not be written stopped the rest

- **Found by** a model testing the operator's tools.
- **Showed as** `troth result` giving neither the later files nor the result. `troth run` also waited a minute for a holder without starting its keeper again.
- **Cause.** Files were written by position, and the first failure was thrown.
- **Fix.** Failures are noted by name, and tried again. A run waits for a holder only once its job has ended, and watches its keepers meanwhile.
- **Test.** `RunTest` in tests/clients/test_kept_letters.py.
- **Cost.** None.
