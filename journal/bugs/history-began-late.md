# The dashboard's history lacked what happened just after a start

**Found by** CI, where `test_a_job_is_watched_through_the_death_of_the_coordinator` failed once.

**How it showed.** After an election the page never showed "attempt 1 began".

**Cause.** A keeper began its history at its first tick, up to 300 ms after it had joined, and took all before that for no news. `up` returns sooner, so a quick job's start was missed by some keepers. One of them was then elected.

**Fix.** The history begins with the first change after the first board.

**Test.** `test_the_history_has_a_job_that_began_as_soon_as_the_cluster_was_up` in tests/dashboard/test_access.py.

The first guess was load, with a second machine wrongly evicted. Thirty runs on crowded cores all passed: the fault needs a quick browser. Without the browser it showed in 10 runs of 100. CI's own logs were gone, so that this was its failure is inferred from the same missing line.
