# A library that was away for seconds failed a job, or sent it to its root

- **Found by** a model checking histories of requests.
- **Showed as** a job with checkpoints that failed because a shared folder was mounted 15 s after the keepers had started.
- **Cause.** A program that had run was spared only while a machine was down. And a machine on which it had once not started was never asked for its parts.
- **Fix.** A job that has run tries to start for ten minutes. One that misses a part tries such machines again.
- **Then** the test failed in CI: those machines were tried again only for as long as the checkpoint had taken, which was under a second. They are now tried for at least 30 s.
- **Test.** tests/cluster/test_blame.py, `test_a_library_that_is_away_for_a_while_costs_neither_the_job_nor_its_checkpoint`.
- **Cost.** A job that has run, and can never start again, takes ten minutes to fail.
