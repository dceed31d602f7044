# A holder of the catalog with no files did not wait out its grace

- **Found by** the project's own documents.
- **Showed as** a keeper that stopped on notice once it had had no coordinator for 10 s. The others came back within its grace, and their catalog had to wait for it.
- **Cause.** Only files and attempts counted as reasons to stay.
- **Fix.** Being a holder counts too.
- **Test.** `test_so_does_a_holder_of_the_catalog_that_has_none` in tests/cluster/account/test_stalls.py.
- **Cost.** In a stalled cluster such a keeper takes 27 s to stop, by default, as one with files does. SIGINT stops it at once.
