# A deleted job's variables stayed in the catalog's files

- **Found by** three models, testing the clients, upkeep and `troth run`.
- **Showed as** a value in nine files 75 s after `troth delete`, and the caller's secrets in the folder of `troth run --dir` after it had ended.
- **Cause.** The values were in the job's record, and etcd keeps its log and old pages.
- **Fix.** They [travel as an input](../interfaces/variables-as-an-input.md). A keeper that stops drops the cached ones and those of deleted jobs, and `run --dir` waits for the release of its job's.
- **Test.** tests/cluster/variables/test_secrets.py, and `test_the_variables_that_180993d5_left_in_its_catalog_are_cleared` in tests/releases.
- **Cost.** One more upload and two more synced files for each job. `run --dir` ends up to a release's period later. Keepers speak protocol 5, so an upgrade needs `down` and `up`.
- **What failed.** The first version cut a long record into new pieces when it took the values out. A coordinator that outlasted the era would then have written the pieces again, one by one,
  and a crash between two would have left a record that no coordinator could read. Their number now stays.
- **Tests that changed.** Four took a job's program for its only file, and one's proxy could not pass on an upload. `test_jobs_leave_the_catalog_some_inodes` relied on a job that needed no new file.
  It now submits that job before the disk fills, and also checks that a later one is refused. So a cluster without two disks that have room now accepts no job, where it used to accept one that it could not finish.
  A job that a restored catalog brings back after its deletion now fails, since its variables are gone. `test_a_deleted_job_that_is_done_again_can_be_read` therefore restores that job's files too.
