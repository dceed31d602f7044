# Two changes of the credentials could tie

- **Found by** the project's own documents.
- **Showed as** two sets of one generation, so that chance decided which replaced the other.
- **Cause.** A generation was one more than any that the answering keepers had held or reserved. Those that knew of the first change could all be lost, or restored from before it.
- **Fix.** It is also at least the time in milliseconds. The reservations still order changes whatever the clocks say.
- **Test.** tests/cluster/keepers/test_commands.py, `test_a_change_outranks_an_earlier_one_of_which_no_keeper_knows`.
- **Cost.** None.
- **Left.** With no reservation left and a clock that is behind the first change, the earlier set wins. Nothing that the second command can reach knows of it.
