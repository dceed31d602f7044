# A keeper died while it said which message its job waits for

- **Found by** a model that added `troth run --resume` to the fault tests, in one run of twelve.
- **Showed as** a run whose only keeper was killed, started again, and then exited with `std::bad_alloc`. The run failed a minute later.
- **Cause.** An attempt lists the messages that tasks have asked for, and those of them whose tasks have not been told to wait. A message that came was taken off the second list only if the answer had every message.
  An answer has at most 1,000, and under `--resume` only those that are already in `--checkpoint-dir`. The lists' sizes then differed, and the next report read the first entry of an empty map.
- **Wrong guesses.** A lock that a child of the killed keeper still held, and the search of /proc at a keeper's start. The log's last line had looked like a failed start. A backtrace of the failed `malloc` showed the place.
- **Fix.** Both lists lose a message when it comes.
- **Test.** tests/clients/test_partial_listing.py.
- **Cost.** None.
