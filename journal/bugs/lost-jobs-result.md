# A lost job's result was given for the next job of its id

- **Found by** a model that tried to break the latest fixes.
- **Showed as** on a stopped cluster, after a catalog had lost a job and its id was used again. New with [releases on evidence](released-on-absence.md).
- **Cause.** The result was spared, and nothing said that another job had its id.
- **Fix.** Machines answer a release with the results that the catalog does not know. Once such an id is used again, keepers note that life as gone, and the files stay.
- **Test.** tests/lives/test_lives.py, `test_a_catalog_that_never_heard_of_a_job_does_not_delete_its_result`.
- **Cost.** None. It takes about a second, and the machine with the file must be up.
