# A restored side passed a later holder's era without giving way

- **Found by** CI, under AddressSanitizer on a busy host.
- **Showed as** a catalog that stopped for the operator with "two histories", although one side had written nothing.
- **Cause.** The steward asked whether a fork was in dispute, and later asked whether there was a rival era. A fork that was first heard of between the two looked like a rival that nobody stood for.
  The catalog was handed over past it at once, and the newer side never concedes.
- **Fix.** Both answers come from one look, which the plan carries into the handover. A holder that concedes adopts the fork in the same step, since a slow one could pass the fork that it had just conceded to.
  A weighing that a handover interrupts is repeated. These last two were read, and not seen.
- **Test.** tests/catalog/test_forks.py, `test_a_restored_side_of_a_lower_era_that_has_written_nothing_gives_way`. With [random delays at each lock](../../experiments/lock_jitter.c) it failed 11 runs of 160 before, and none of 160 after.
- **What failed.** 200 runs under CPU load all passed, and so did 40 with a slow disk. The first guess was that the two seconds for opponents to answer had run out, but no failed run had logged a concession.
- **Cost.** None.

## The tests' wait for a database

`await_in_databases` waited for the last logged entry with its text. A write that is sent twice, as under load, is logged twice, and etcd 3.4 does not note an entry that changes nothing.
So the wait could never end. It now waits for the text itself and for the first such entry.
