# `retire` took a machine that a held or queued job needed

- **Found by** a model testing the operator's tools.
- **Showed as** a held job that ran out of memory once it was resumed, and a job with `--machines 3:3` that waited for ever.
- **Cause.** The account knew of a job's memory only after it had run out, and passed over a job that had had no attempt.
- **Fix.** Every accepted job counts. One that rests keeps the retiring machines if its checkpoint takes more memory than the others have.
- **Test.** tests/cluster/account/test_resting_jobs.py.
- **Cost.** Such a job keeps them even if it would fit by evicting, until it is resumed and shows that.
