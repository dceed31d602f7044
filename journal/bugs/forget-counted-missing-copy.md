# `forget` counted a copy that was known to be gone

- **Found by** a model testing what is confirmed as saved.
- **Showed as** exit 0 without `--force`, although the other holder had come back empty.
- **Cause.** Any machine that the record named counted.
- **Fix.** A machine that is up counts only with a confirmed copy, and the command waits while that is being checked. One that is down counts unless it was found without, which the record now keeps. The catalog is told to give a machine up only after the coordinator has agreed. A holder that is suspect no longer counts towards `done` either.
- **Test.** tests/lives/test_lives.py, `LastCopyTest`.
- **Cost.** The record gains `lacking`.
