# A job's counters fell as it ended

- **Found by** a model testing the clients.
- **Showed as** `troth_job_cpu_seconds_total` at 0 for one scrape, in one job of six, so that Prometheus counted its time twice. Its tasks, bytes and progress fell too.
- **Cause.** The last attempt's figures were dropped when the job was done, but clients see it as running until the catalog has that.
- **Fix.** They are added to the record, as those of an attempt that stops are.
- **Test.** tests/limits/test_room.py, `test_what_a_job_has_spent_does_not_fall_while_its_end_is_being_recorded`. It costs nothing.
