# A cancelled job stayed `running` while its `--out` hung

- **Found by** the model that [fenced such writes](cancelled-job-wrote-out.md).
- **Showed as** a `cancel` that timed out.
- **Cause.** The only evidence that a writer could name no more files was that its drafts had been removed, which needs the folder.
- **Fix.** Once the lease is over, the writer's keeper is asked whether a try is between its last look at the lease and a rename. That touches no file.
- **Test.** `test_a_job_is_cancelled_although_its_folder_hangs_on_every_machine`.
- **Cost.** None.
- **Left.** The job still waits if the folder hangs on every machine inside that rename, or while the writer is silent. Nothing could keep the file from appearing later.
