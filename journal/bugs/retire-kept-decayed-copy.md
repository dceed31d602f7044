# Retiring one of two machines gave up the only sound copy

- **Found by** a model checking histories of requests.
- **Showed as** a queued job that failed with "every copy of that file is gone", after its input had decayed on the machine that stayed.
- **Cause.** With one copy wanted nothing is copied, and the one that stayed was trusted for a check of up to six hours before.
- **Fix.** It is read from the disk first, and replaced from the retiring machine if it is wrong.
- **Test.** tests/lives/test_lives.py, `test_the_copy_that_a_retirement_leaves_is_read_first`.
- **Cost.** The last retirement reads every kept file once.
