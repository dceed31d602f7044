# A pause of the one large machine failed a job for memory

- **Found by** a model checking histories of requests.
- **Showed as** a job with `--machines 1` that moved to a smaller machine, threw its checkpoint away and failed, before its own was back.
- **Cause.** "All of its machines" was judged by their number.
- **Fix.** Keepers report their budgets, and the catalog keeps them. A job that runs out while a machine that is a thirty-second larger goes unused takes only the largest from then on, and waits for them.
- **Tests.** tests/placement/test_placement.py, `test_a_job_waits_for_the_only_machine_that_is_large_enough`, and its like in `RetiringTest`.
- **Cost.** On mixed machines a job that fits nowhere takes one more attempt to fail, and may wait for the largest.
