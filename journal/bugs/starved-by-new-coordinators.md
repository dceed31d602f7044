# A job starved if the coordinator changed within each ten minutes

- **Found by** a model reviewing the keeper, and reproduced by one checking histories.
- **Showed as** no attempt in 760 s, behind a stream of urgent jobs.
- **Cause.** Only the coordinator's memory knew how long the job had waited.
- **Fix.** Its record has that. The next coordinator tells from their times of submission which rivals came after it was overdue.
- **Test.** turn_test.cpp and test_retries.py in tests/cluster/fences.
- **Cost.** Two catalog writes for a job that is the oldest to wait for over 5 s.
