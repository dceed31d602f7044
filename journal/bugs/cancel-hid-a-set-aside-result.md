# After a `cancel`, stopped folders called a set-aside result deleted

- **Found by** a model testing the operator's tools.
- **Showed as** "was deleted" from stopped folders, for a result that the running cluster gave. Its job had been cancelled after a restore, while it waited for room in `--out`.
- **Cause.** `cancel` has every folder note the hash of the [result that its job was keeping](cancelled-jobs-result.md), which was also that of a confirmed result.
- **Fix.** The tester's job had found that result, which [an earlier fix](result-of-another-source.md) covers. A job that had made the same bytes again still showed the bug. Now no hash is noted that a machine has shown to be a confirmed result of that job.
- **Tests.** `CancelTest` in tests/cluster/account/test_deletions.py, and `test_it_stays_if_its_job_is_cancelled_before_its_source_ends` in tests/cluster/fences/test_pasts.py.
- **Cost.** None.

## Still open

A model testing this fix found two more, each while such a job waits for room. Neither loses a file. The first is [mended](../storage/stopped-folders.md), and the test of the second is in tests/open/test_remade_results.py.

| Shows as | Cause |
|---|---|
| Stopped folders still call the result deleted, if its holders have been down since the coordinator began, even after a repeated `cancel` | Only what this coordinator was shown counts. Provisional marks may have made the note needless, but its removal was not tried. |
| `status` does not list the result, and `result ID@HASH` says that no machine has it, until the job ends | Machines do not report a file that a job wants. |
