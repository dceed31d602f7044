# A result of 0.3.0 came with another run's emitted file

- **Found by** a model reviewing the keeper.
- **Showed as** nothing yet. After a restore, one stopped keeper's folder may have the result, and a file of that name from another run.
- **Cause.** Such a result only counts its files. Two runs show only where both files do.
- **Fix.** Each file has two holders, so both show unless two keepers' folders are missing. Then the files replace none, and the command says why and exits with 1.
- **Test.** `test_too_few_folders_do_not_vouch_for_the_files_that_a_result_only_counts` in tests/releases/test_deletions.py.
- **Cost.** A script that reads such a result from one folder of three or more must give the cluster's.
