# A job that had ended got one more file

- **Found by** a model checking its record of clients' requests.
- **Showed as** `wait` saying "cancelled" with n emitted files, and later n + 1. `result --follow` missed the last.
- **Cause.** A letter counts only once its holders have heard that it is recorded. The job's end was written later, but shown at once.
- **Fix.** The end is shown after every letter that was written before it.
- **Test.** tests/cluster/account/test_last_letters.py.
- **Cost.** A silent holder can delay the end by 3 s.
- **Wrong guess.** A flood of files did not show it, since its batches spend nearly all their time being copied.
