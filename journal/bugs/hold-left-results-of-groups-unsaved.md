# A hold leaves the results of groups unsaved

- **Found by** a model checking the clients' record.
- **Shows as** three finished groups that run again after `hold`, `down`, `up` and `resume`.
- **Cause.** A restored trunk asks for its groups again only once it is quiet. A busy one cannot be given their results, so its final cut lacks them, and a restart deletes the keepers' copies.
- **Still open.** Either a busy trunk must be able to ask, or results must be kept as checkpoints are. Neither was tried.
- **Test.** tests/open/test_neglected_groups.py, `test_a_hold_saves_the_results_of_groups_that_ended_beside_a_busy_trunk`.
