# Python was silent when `--out` could not be written

- **Found by** a model trying other systems' bug reports on Troth.
- **Showed as** a future with a result, where `troth wait` exits with 1, and a stale file in the folder.
- **Cause.** The future looked only at the job's state.
- **Fix.** It raises `Undelivered`, which holds the result.
- **Test.** `test_a_job_whose_files_are_not_in_place_raises`.
- **Cost.** None.
