# A retried submission ran twice, after its job and 128 others were deleted

- **Found by** a model reading the code, and then reproduced by losing one answer.
- **Cause.** The catalog remembers the last 128 deleted ids. For an older ticket it gave a new one, and the client used it although its job might have been taken.
- **Fix.** The client takes a new ticket only if no request with the old one can have made the job. Otherwise nobody can tell, so it fails and says so.
  Each answer that the job is still being submitted renews the ticket, so a long copy in a busy cluster is not affected.
- **Test.** tests/lives/test_lives.py, `test_a_submission_whose_answer_is_lost_does_not_run_twice_after_many_deletions` and the next.
- **Cost.** A client that loses an answer while over 128 jobs are deleted may fail although its job was never taken.
