# Stopped folders could give another run's file as an old result's own

- **Found by** a model reviewing the admitted bugs. [An earlier fix](emitted-files-of-two-pasts.md) had left it.
- **Cause.** A result of 180993d5 only counts its emitted files. With a stale file in place of each missing one, the count was right.
- **Fix.** Stopped folders give such a result's text and own files, and fail for its emitted files. A running cluster gives them, from the catalog's list.
- **Tests.** `test_no_folders_vouch_for_the_files_that_a_result_only_counts`, and tests/releases/test_releases.py.
- **Cost.** The cluster must run to give those files.
