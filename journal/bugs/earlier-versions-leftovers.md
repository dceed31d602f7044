# What an earlier version's deleted jobs leave can stay for good

Both are open, and were found by a model testing upgrades. Their tests are in tests/open/test_catalog_disks.py. Neither had a prototype.

## Results that were deleted just before the upgrade

- **Showed as** files in `kept/` after `delete --all; down` under e7665cb, in one run of four.
- **Cause.** That version recorded no deletion, and removed at its next start whatever the catalog lacked. This one removes a file only on [evidence](inputs-released-on-absence.md).
- **Why it is open.** The disks are the same as those of a catalog that has gone back, where the file is a done job's only result. `test_a_result_of_an_earlier_version_that_the_catalog_lacks_is_not_deleted` demands that it stays.

## Logs on a machine that missed the deletions

- **Showed as** 22 of 150 folders in `logs/`, on a machine that was off during `delete --all`.
- **Cause.** Those logs name no life, so they go by id, and the catalog remembers the last 128 ids. By the code, results past the last 1,024 stay too if the machine also missed the upgrade.
- **Weighed.** Every deletion rewrites the list, so 20,000 ids would cost each some hundred kilobytes for good. Times of submission join into ranges, but a range also covers a job that a restored catalog lacks, once a clock has been set back.
