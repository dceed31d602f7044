# A file in /proc was sent as an empty standard input

**Found by** a model testing the standard input.

**How it showed.** A job that was submitted with `< /proc/sys/kernel/pid_max` read nothing, and was done.

**Cause.** Such a file claims a size of 0, and the command took that for its end.

**Fix.** It tries to read a byte.

**Test.** `test_a_standard_input_that_claims_no_size_is_sent` in tests/attempts/test_attempts.py.

**Cost.** None.

A named input had the same fault: a direct run read it as empty, or failed if it was in `/sys`, and a submission sent too few bytes. Such a file is now read whole, and a submission sends a copy.
The test is `test_an_input_that_claims_another_size_arrives_whole` in tests/api/api_test.py.
