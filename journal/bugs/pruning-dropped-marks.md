# Clearing a temporary cluster dropped what was known of its copies

- **Found by** a model checking clients' records against the promises.
- **Showed as** "results of two jobs" from `Result.read`, after a machine was killed as it stored a result.
- **Cause.** The copies were kept, but not the marks of those that were never confirmed, nor the record of deletions.
- **Fix.** Those stay with the copies.
- **Test.** `test_a_copy_that_was_never_confirmed_stays_so`.
- **Cost.** None.
