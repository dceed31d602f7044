# Two tests of damaged databases assumed too much

**Found by** CI.

| Test | What it assumed | Now |
|---|---|---|
| `test_a_member_with_a_wrong_revision_is_outvoted_and_replaced` | That a machine reads its own member. It asks the one that last answered, and on an idle host that was another. | It damages the member that the machine reads. Its assertions on the outcome are unchanged. |
| `test_a_keeper_with_a_damaged_catalog_mends_it_from_the_others` | That a record with a result is the last. A result is now named before its job is done, and the kept database showed no damage. | It waits until the database has the job as done. |
