# An old deletion erased a later result with the same bytes

- **Found by** a model testing the operator's tools.
- **Showed as** "has been deleted" for a confirmed result. Its job's set-aside result had been deleted, the job had then made the same bytes, and the catalog had gone back to a time between the two.
- **Cause.** The catalog has such a deletion by its hash, for good, and nothing told the later copies from the deleted ones.
- **Fix.** A keeper that has packed a result looks for its hash among the deletions that its folder has noted. While it is there, the first line gets one more space.
- **Test.** `RemadeTest` in tests/cluster/account/test_deletions.py.
- **Weighed.** The folders' note that a result was made again is lost when a backup is copied over them. A result that always named its attempt would leave its twin set aside after every restore.
- **Cost.** One read of that note at each job's end, and one more copy of such a result. A job that read the deleted result no longer [takes up](result-of-another-source.md) its own earlier one.
- **Later.** The hash stayed if the deletion reached that keeper only after it had packed the result, or if the keeper's note was damaged. A test then lost the result in the same way.
  So no job is done with a hash that its catalog has as deleted. The attempt stops, every machine hears of the deletions again, and the next attempt packs another. That costs the work since the last checkpoint.
  The test is `test_nor_does_one_that_reaches_the_keepers_only_after_they_have_packed_it`.
