# SIGTERM lost what tasks had printed under `--resume`

- **Found by** a model testing the clients.
- **Showed as** "the cluster is not running", in place of the output.
- **Cause.** The logs were asked for after the final cut had stopped the keepers.
- **Fix.** They are read from the keepers' folders.
- **Test.** `test_a_run_that_will_resume_prints_what_its_tasks_did`.
- **Cost.** None.
