# `forget` counted a copy that was known to be gone

- **Found by** a model testing what is confirmed as saved.
- **Showed as** exit 0 without `--force`, although the other holder had come back empty.
- **Cause.** Any machine that the record named counted.
- **Fix.** A machine that is up counts only with a confirmed copy, and the command waits while that is being checked. One that is down counts unless it was found without, which the record now keeps. The catalog is told to give a machine up only after the coordinator has agreed. A holder that is suspect no longer counts towards `done` either.
- **Test.** tests/lives/test_lives.py, `LastCopyTest`.
- **Cost.** The record gains `lacking`.

## A damaged copy still counted

- **Found by** a model reviewing the fix.
- **Showed as** exit 0 without `--force`, and then no result, when the remaining copy had decayed on its disk.
- **Cause.** With a stalled catalog only the file's name was asked for. With a working one, a checksum up to six hours old was trusted.
- **Fix.** In both cases the remaining holder drops the file from the page cache and reads it. That is done only for jobs that name a machine to be forgotten.
- **Tests.** `test_forget_does_not_count_a_damaged_copy` in tests/lives/test_lives.py, and `LastCopyTest` in tests/keepers/test_site.py.
- **Cost.** `forget` takes as long as that reading. If it outlasts the command's minute, run the command again.
