# A test damaged the wrong file

**Found by** CI, which refused a commit for it.

**How it showed.** `test_nothing_counts_from_an_attempt_whose_program_decayed_as_it_ran` found no `"hello"` in the file that it meant to damage.

**Cause.** It took the first entry of a machine's `cache/` for the program. A job's variables now travel as an input, so there are two, in an order that the file system's hash decides.

**Fix.** It picks the program by its size, as its neighbours do. The other tests that take a folder's first entry were read, and each has only one to take.

**Test.** The same, with the same assertions. **Cost.** None.
