# An emptied first machine did not rejoin after `forget`, or if the others had another `--join`

- **Found by** a model checking the record of requests under faults.
- **Showed as** a first machine that waited for ever to found a second cluster, while all the others were up.
- **Cause.** The coordinator called only its own first `--join` address, and only while the cluster listed that as down.
- **Fix.** A keeper whose `--join` names only itself reports that address, and the catalog keeps it for good. The coordinator calls each such address at which no machine is up,
  unless the keeper there [may belong to the original of a copy](copy-called-the-founder.md).
  A keeper with no `--join` ignores the call for a forgotten machine, so a new cluster can still be founded there.
- **Test.** tests/keepers/test_founding.py, `RecallTest`.
- **Cost.** Two refused connections a second for as long as the cluster lives without its first machine, or one a minute if other credentials answer there.
  The first command, at a forgotten founder's address and with the same credentials, now always joins.
- **Left.** A cluster whose first machine was forgotten by an earlier version never learns the address.
