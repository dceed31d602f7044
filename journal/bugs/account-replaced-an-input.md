# The solver's input.txt replaced the user's

**Found by** a model testing the solver.

- **How it showed.** `troth-bem input.txt` ended with 0, and the soundings were gone.
- **Cause.** The account of what was read has that name, and a result's files replace those in their folder.
- **Fix.** The account is `input-read.txt` if an input is named `input.txt`.
- **Not changed.** `solution.npy` and `field.npy` are what a run is asked to write, and replace the last run's even if that was its load. A rule in Troth against replacing any input would break programs that update a file on purpose.
- **Test.** `Files.test_an_input_named_like_the_account_is_not_replaced`.
