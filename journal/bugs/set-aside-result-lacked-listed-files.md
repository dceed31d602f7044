# A set-aside result lacked the files that the catalog had

- **Found by** a model testing the catalog.
- **Showed as** "the catalog has lost 2 of the job's 5 emitted files", after a restore to the middle of that job. Those two were the ones that it had not lost.
- **Cause.** Such a result's files were sought only among the strays.
- **Fix.** Those that its job has with the same hash count too.
- **Test.** `test_a_result_comes_with_the_emitted_files_that_its_job_still_has` in tests/cluster/account/test_pasts.py.
- **Cost.** None.
