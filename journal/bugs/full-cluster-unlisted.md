# A full cluster could not be listed or emptied

- **Found by** a model testing what is confirmed as saved.
- **Showed as** `status`, `jobs` and `delete --all` failed with a frame over 64 MiB.
- **Cause.** All jobs went in one answer.
- **Fix.** The list comes in pages of 8 MiB, and `delete` asks only for ids and lives.
- **Test.** tests/cluster/test_queue.py, `test_a_full_cluster_refuses_a_job_until_one_is_deleted`.
- **Cost.** A list of several pages is not one moment's.
