# After a restart with no coordinator, `troth logs` gave one machine's lines as if they were all

**Found by** a model that checked clients' histories against the promises.

**How it showed.** Three machines lost power and two returned, so the catalog waited. `troth logs` printed one machine's lines, and said nothing of the other two.

**Cause.** With no coordinator, a keeper lists the machines on its board, which is empty after a restart. Only `troth down` looked further.

**Fix.** That search, in which each keeper is asked for the peers that it remembers, now also serves `logs` and `doctor`, which said "1 of 1 machines answer".
A machine that does not answer is named by its address. A keeper remembers only a few peers, so in a large cluster some that are down may be known to none that
runs. `logs` says that too.

**Test.** `test_logs_after_a_restart_with_no_coordinator_come_from_all_that_run_and_name_the_rest` in `tests/lives/test_lives.py`.

**Cost.** One more call to each machine, only while there is no coordinator.
