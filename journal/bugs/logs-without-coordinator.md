# With no coordinator, a deleted job's logs were shown

- **Found by** a model reading the manual, which admitted it.
- **Showed as** `troth logs` printed what a deleted job had written on a machine that was away at the deletion.
- **Cause.** Only the coordinator knew which job had the id.
- **Fix.** With none, the command first asks every machine which lives it knows to be deleted.
- **Test.** tests/lives/test_lives.py, `test_a_deleted_jobs_logs_are_not_shown_when_there_is_no_coordinator`.
- **Cost.** One more call to each machine, in that case.
