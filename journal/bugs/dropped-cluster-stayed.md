# A temporary `Cluster` that nothing referred to ran on

- **Found by** a model checking clients' records against the promises.
- **Showed as** keepers and folders that stayed until Python exited.
- **Cause.** Its finaliser held it.
- **Fix.** The finaliser is on the link that the cluster, its jobs and their results share, and holds none of them.
- **Test.** `EndingTest` in tests/python/test_settling.py.
- **Cost.** None.
