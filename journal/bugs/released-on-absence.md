# Results were released because a catalog did not list them

- **Found by** a model testing what is confirmed as saved.
- **Showed as** every result deleted after the catalog had been empty or old for a moment.
- **Cause.** A release kept only what the coordinator listed, and the coordinator did not confirm that it still was one. One that failed was not sent again, and in a busy cluster only the first 32 machines ever got one.
- **Fix.** A release follows a confirmation, and frees a result only if the catalog has its [life](../storage/lives-of-an-id.md) or has it as deleted. Machines take turns, and a failure is retried.
- **Test.** tests/lives/test_lives.py, `test_a_catalog_that_never_heard_of_a_job_does_not_delete_its_result`.
- **Cost.** Results of jobs that a catalog has lost stay on the disks.
