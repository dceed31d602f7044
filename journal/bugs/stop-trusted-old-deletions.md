# `down` deleted the variables of a restored job

- **Found by** a model testing the operator's tools.
- **Showed as** a held job that failed with "every copy of that file is gone", after a backup had undone its deletion.
- **Cause.** A stopping keeper went by its folder's list of deletions, which a backup that is copied over it does not shorten.
- **Fix.** It goes only by what its own process has been told. It then drops all of those jobs' inputs, and reads none.
- **Test.** `test_a_job_whose_deletion_was_undone_keeps_its_variables` in tests/cluster/account/test_pasts.py.
- **Cost.** After a crash just behind a deletion, the variables stay until the keeper has heard from a coordinator.
