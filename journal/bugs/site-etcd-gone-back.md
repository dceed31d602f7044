# A site's etcd that came back empty or old was believed

**Found by** a model testing durability (the empty etcd), and a model reviewing the code (the snapshot), which a model testing histories then reproduced.

**How it showed.** An etcd that restarted without its volume got a new coordinator, which listed no job and had every result deleted. After `etcdctl snapshot restore`, a keeper that had written could never write again, and `status` gave no cause.

**Cause.** The cluster's id was read once a process, and nothing else tied a call to the data that earlier calls had seen. A receipt's revision was only ever raised.

**Fix.** `SiteCatalog`: every commit also writes a progress record. Each keeper keeps the newest version of it that it has written or heard of on its disk, and every read and write is conditional on that, inside etcd's transaction.
An etcd that has gone back answers nothing, `status` says so, and the cluster goes on by itself if the data returns. A coordinator keeps a copy of the records, and writes back what a snapshot lacks, if [no machine has heard of a successor](stale-write-back.md). The write that unblocks the others comes last, so it may take many transactions.
Failing that, `troth forget --force URL` accepts a snapshot, by starting a new epoch of that record; the coordinator then finds
its own record older than it left it, and is elected anew from what is there. A keeper also checks the id before each election.

**Rejected.**
- etcd's own revision as the mark: other clients and `--bump-revision` raise it.
- Going on from a snapshot without being asked: an old volume that is mounted for a minute would fork the catalog.
- Stopping the keepers: the fault may pass.
- Always waiting for the operator, which was the first version: it stalled a running cluster that had lost nothing.
- Filling an empty etcd: it is most likely the wrong one.

**Tests.** `tests/keepers/test_site.py`, `GoneBackTest`.

**Cost.** One more key in each transaction, and a synced file on the coordinator after each (on the others, every 5 s at most). The coordinator holds the records twice. An etcd that is restored under a stopped cluster needs one command.

**A second find.** The first version had one progress record for all writers. A model reviewing it let a keeper with an old mark boot first, and its writes carried that record past the others' marks.
Each process now has a record of its own, so a mark shows descent and not only height; one small key is left for each process that has coordinated. A keeper that sees the loss erases those records, which stops the keepers that cannot see it. `LaggardTest` shows it.
