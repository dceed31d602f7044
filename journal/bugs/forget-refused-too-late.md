# A `forget` was refused after the catalog had been replaced

- **Found by** a model that tried to break the latest fixes.
- **Showed as** done jobs lost, when one survivor was a backup and the other had an empty disk.
- **Cause.** The check before a rebuild believed the records, and the one after it asked the machines.
- **Fix.** The first asks the machines what they keep too. One that does not answer counts as having nothing.
- **Test.** tests/lives/test_lives.py, `test_a_forget_that_would_be_refused_later_does_not_replace_the_catalog`.
- **Cost.** A rebuild needs `--force` if a remaining copy is on a machine that is down. A copy that is there but damaged is still found only afterwards.
