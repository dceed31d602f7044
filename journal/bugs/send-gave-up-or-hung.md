# `troth send` did not keep to its timeout

- **Found by** a model testing the clients.
- **Showed as** a failure after 30 s whatever `--timeout` said, and no end at all for a job that is set aside.
- **Cause.** Its first inquiry had the usual patience. A set-aside job answers every request with its summary, which was taken for progress.
- **Fix.** The inquiry has the timeout, and a summary means that the job has ended.
- **Test.** `SendingTest` in tests/clients/test_inherited.py.
- **Cost.** None.
