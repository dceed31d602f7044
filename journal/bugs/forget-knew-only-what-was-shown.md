# `forget` gave up what no machine had shown to this coordinator

- **Found by** a model reviewing the keeper.
- **Showed as** exit 0 without `--force`, for the machine with the last copy of a set-aside result or of a held group's checkpoint.
- **Cause.** No record names those. A new coordinator learnt of them only from machines that were up, and a stalled catalog not at all.
- **Fix.** The coordinator keeps an inventory of them in the catalog, in pages of 256. A holder leaves it only by showing that it has no copy, or by leaving the cluster. `forget` and the dropping of dead machines read it, also while the catalog is stalled.
- **Test.** tests/cluster/account/test_inventory.py.
- **Cost.** About 50 bytes of the catalog for each such file. `hold` waits for the groups' holders to answer, for at most 2 s.
- **Considered.** A count of files for each job, which is smaller. But a stalled catalog must ask for copies by name, and other files of the job would pad the count.
- **Left.** A restored catalog cannot know of files whose holders have all been down since. Nothing that is up has a trace of them.
