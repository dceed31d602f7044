# `troth jobs` on a cut-off coordinator gave an old list without a word

- **Found by** a model checking histories of requests.
- **Showed as** exit 0, and the result of a job that the majority had since deleted.
- **Cause.** A minority may show an earlier state. `status` then prints the problem, and `jobs` dropped it.
- **Fix.** It prints it on the standard error. Refusing would leave no list at all on two machines with one down.
- **Test.** tests/lives/test_lives.py, `test_a_list_from_a_coordinator_without_its_catalog_says_that_it_may_be_old`.
- **Cost.** None.
