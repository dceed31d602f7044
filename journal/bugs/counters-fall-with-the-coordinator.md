# A job's counters fall when the coordinator changes

- **Found by** a model testing the clients, which twice saw `troth_job_cpu_seconds_total` fall during faults.
- **Shows as** 0.40 s of CPU from a coordinator that is cut off, and then 0.21 s from the next. Prometheus takes that for a reset, and counts the job's time twice. Those two sightings may have had another cause.
- **Cause.** A coordinator shows what it has heard at once, but tells its deputies only at each tick, and the catalog every 30 s.
- **Still open.** To show only what the catalog has would make the figures up to 30 s old.
- **Test.** tests/open/test_coordinator.py, `test_what_a_job_has_spent_does_not_fall_when_its_coordinator_is_cut_off`.
