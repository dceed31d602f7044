# One returning holder stopped the cluster for two histories that did not exist

- **Found by** a model testing the catalog.
- **Showed as** no answers, after a holder that had missed ten restarts came back with a full disk or a damaged log.
- **Cause.** Eras in which no job changed were dropped from the layout after eight more. A holder from one had to read its copy to learn that it had nothing new, and this one could not.
- **Fix.** Another 32 idle eras are kept. Those that lost a voter, or came just before one that did, are the last to go.
- **Test.** tests/cluster/operator/test_returns.py and history_test.cpp.
- **Weighed.** Letting an unreadable copy give way would lose a true fork's writes. Keeping every era would let a cluster that keeps failing grow its messages without end.
- **Cost.** Up to about 3 KB more in the holders' messages, in a cluster that has restarted that often with no job.
- **Left.** A copy that cannot be read, from an era that was dropped all the same. `status` names its machine, and stopping that ends the stall.
