# One unreadable copy failed a stopped `result`

- **Found by** a model testing the operator's tools.
- **Showed as** no result and no emitted file, though every file had a sound copy.
- **Cause.** The error was not caught. Behind that lay a second cause: a file that cannot be read was taken for another result of the job.
- **Fix.** It is named and passed over, and its sound twin says what it is.
- **Test.** `test_a_copy_that_cannot_be_read_hides_no_other` in tests/cluster/account/test_pasts.py.
- **Cost.** None.
