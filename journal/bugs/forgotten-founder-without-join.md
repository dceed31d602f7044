# A forgotten first machine with no `--join` founded a second cluster

- **Found by** a model comparing the manual with its earlier promises.
- **Showed as** a new, empty cluster at the first address, while the others were up.
- **Cause.** Only a founder whose `--join` named itself had its address recorded. A keeper with no `--join` also ignored the call for a forgotten machine, since that is the documented way to found another cluster there.
- **Fix.** A keeper with no `--join` and a fixed port is recorded with its name and folder. The coordinator claims a keeper at that address which has both.
- **Test.** tests/cluster/keepers/test_founding.py, `test_a_forgotten_founder_with_no_join_rejoins_with_its_first_command`, and the one after it.
- **Weighed.** Claiming every keeper that has a forgotten machine's name would break the documented way for all clusters, since names default to the host's.
- **Cost.** If the first machine never had `--join`, a new cluster at its address with the same credentials needs another `--dir` or `--name`.
- **What failed.** The name alone. A model testing the fix founded a cluster in a new folder on a retired first host, as the manual says to, and its `delete --all` reached the old cluster.
