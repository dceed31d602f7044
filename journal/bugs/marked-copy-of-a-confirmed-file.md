# A confirmed file's second copy was released as provisional

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in 4 seeds of 357,000.
- **Cause.** A holder had missed the word to take its mark off, or its disk had gone back to before then. The catalog went back too, so the file was set aside. When the job ended otherwise, the marked copy went as a leftover.
- **Fix.** A job that may have a lost past keeps its marked copies until it is deleted. That is any that has not ended when a new timeline begins, and any at all if the catalog is known to have gone back.
- **Wrong guesses.** That a known lapse would do: a stopped cluster that is restored whole shows none. And that ended jobs were safe: a snapshot may be of a past in which the job ended otherwise.
- **Price.** The unconfirmed result of a job that is cancelled after a restart of the cluster stays on the disk until `troth delete`.
- **Later.** [A drain did not wait for such a copy](marked-copy-let-go.md).
- **Test.** `fences_pasts`, `test_a_copy_that_has_kept_its_mark_outlasts_the_other_past`.
