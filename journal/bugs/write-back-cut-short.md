# A write-back that was cut short left a job without its pieces

- **Found by** a model reading the code.
- **Would show as** no coordinator ever again, after `forget --force` of a site's etcd whose coordinator died between two batches of its write-back.
- **Cause.** Records were written back in the order of their keys, so a job came before the pieces of its long submission.
- **Fix.** They go in the order in which they were first written, a transaction is never parted, and erasures come last.
- **Test.** tests/cluster/operator/history_test.cpp checks the order. The crash itself was not staged on a cluster. It costs nothing.
- **What failed.** Sorting by version alone: the last piece shares its job's transaction, and a batch could end between them.
