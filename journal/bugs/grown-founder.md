# A wiped founder of one machine founded a second cluster

- **Found by** a model testing the operator's tools.
- **Showed as** jobs that were done on one disk, and earlier jobs that were unknown at the first address, while the cluster's other machines were up.
- **Cause.** A keeper with `--machines 1` and no `--join` drew a new id at once, on the belief that no other machine could know its address. Those that had joined it did.
- **Fix.** It listens for its cluster's call whenever it has `--listen`, `--ports` or `--join`.
- **Test.** `test_a_founder_that_began_alone_rejoins_with_its_first_command` in tests/cluster/keepers/test_founding.py.
- **Cost.** Such a keeper's first start takes 2 s more.
- **What failed.** The first fix let any greeting claim it. An existing test then showed a new cluster of one, at a stopped cluster's address, joining that cluster. Now only a coordinator that misses a machine of that name at that address does,
  or a holder of the catalog that has no coordinator. A model testing the fix found that a cluster of two needs the latter. The survivor's ordinary greeting, every 5 s or more, came too late.
