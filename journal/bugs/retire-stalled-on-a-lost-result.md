# `retire` stalled a cluster of two that had lost a result

- **Found by** a model testing the operator's tools.
- **Showed as** a keeper that was stopped and could not be forgotten, so the cluster had no coordinator.
- **Cause.** With a stalled catalog, `forget` ignored that the machine had been found to lack the file.
- **Fix.** That counts for the machine which the catalog has as let go. Any other's disk may only have been unmounted.
- **Test.** `test_a_machine_retires_although_a_result_has_lost_both_copies` in tests/cluster/account/test_stalls.py.
- **Cost.** None.
