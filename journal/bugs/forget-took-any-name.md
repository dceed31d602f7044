# `troth forget` of a misspelt name succeeded

- **Found by** a model testing the operator's tools.
- **Showed as** exit 0 and no output from `troth forget nosuch`.
- **Cause.** A repeated `forget` must succeed, and nothing told a machine that was forgotten from one that never was.
- **Fix.** The record of the members lists the last 2,048 that were forgotten or retired. A working coordinator refuses any other name, unless the catalog has it for a holder or names it in a problem.
  Only the command's first try is checked, since that try may rebuild the catalog from a copy that lacks the machine.
- **Test.** tests/keepers/test_commands.py, `test_a_name_that_no_machine_has_had_is_refused_and_a_forgotten_one_is_not`.
- **Cost.** A machine that an earlier version forgot cannot be forgotten again.
- **While the catalog is stalled** nobody can check. So the rebuilt one says which names it never had, and the command fails for any that was no holder either. The test is in tests/cluster/account/test_stalls.py.
