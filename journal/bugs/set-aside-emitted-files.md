# A running cluster did not give the emitted files of a result that is set aside

**Found by** the model that wrote messages, which listed it as a known issue.

**Cause.** Only a job's mailbox listed them, and a job that the catalog has lost has none.

**Fix.** The result names its emitted files by their hashes. Its holders pass that on, and the coordinator says where each lies. With no result, each sound file gives its own name. The coordinator lists them in pages, as a mailbox does, so clients fetch them in the usual way. Those of a result that only counts them are still read from stopped folders.

**Tests.** `test_a_result_that_is_set_aside_comes_with_its_emitted_files`, and `test_a_job_that_was_lost_before_its_end_gives_its_emitted_files`.

**Cost.** Reading such a result waits until the scrubber has read it once.
