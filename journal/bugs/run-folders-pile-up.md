# Every `troth run` left two copies of its result in TMPDIR for good

- **Found by:** a model that found over a thousand `troth-run-*` folders after a day of tests, of up to 387 MB.
- **How it showed:** A loop of runs filled the disk at twice the size of its results. A direct run makes no such folder, and a run that fails or is killed leaves none unless it has a result.
- **Cause:** A result has two copies when its job is done, and `result_copies` names them after `run` has ended. Nothing removed them.
- **Fix:** A run marks its folders once the user has the text and the files. The next lease in that `TMPDIR` removes marked ones that are over ten minutes old, beyond the newest 100 or 1 GiB.
  Tests that do not use the cluster's harness get a `TMPDIR` of their own, from tests/support/with-own-tmpdir.
- **Test:** `test_results_that_were_delivered_long_ago_do_not_pile_up` in tests/launching/test_surroundings.py.
- **Cost:** Each run lists the marked folders. Those that earlier versions left have no mark, and stay.
