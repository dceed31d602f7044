# A final cut slows a job that evicts

- **Found by** a model checking the clients' record.
- **Shows as** a drain that misses its deadline, while one task spawns several budgets of arguments. That loop otherwise takes under 2 s.
- **Cause**, as read and not traced. The spawner waits for memory, each cut is given up, and the pause lapses only while a cut drains. The job is never quiet, since other tasks are ready but paused, so it evicts only every 2 s. Without those other tasks the drain ends in time.
- **Still open.** No fix was tried.
- **Test.** tests/open/test_strains.py, `test_a_drain_saves_a_job_that_evicts_while_one_task_spawns_many`.
