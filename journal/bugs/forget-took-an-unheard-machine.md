# `forget` and `delete` gave up results that no machine had shown

- **Found by** a model reviewing the admitted bugs, and by one testing the operator's tools.
- **Showed as** exit 0 from a plain `forget` of both holders of a done result, after a restore. In the second case the catalog even listed the result, but named its earlier holders.
- **Cause.** Only evidence could object: a receipt, a trace, or a recorded holder. A restore may leave none.
- **Fix.** The roster records which machines have said what they keep in the present timeline. To forget any other takes `--unheard`, and such a machine is never dropped from the list. So does deleting a job that may have a lost past, while one is away.
  If a listed file is found nowhere, an unheard machine counts as its holder, so that takes `--force`.
- **Options.** With `--force` alone, operators would learn to give it after every power cut, and so override real evidence too.
  Refusing before a stalled catalog is rebuilt hid the refusals that name a job, in 7 existing tests. So the catalog opens first, and the machine stays listed.
- **Tests.** `ConsentTest` in tests/cluster/account/test_unheard.py. The simulator now lets only `--unheard` take a last copy after a restore.
- **Cost.** One more word for a machine that was away when the cluster started. `up` waits for one more round of calls, if it restarts a cluster.
