# Limits of the catalog and of security that were examined and left

These were weighed by reading, except where a test is named. None was mended.

## No machine can tell

| Limit | Why |
|---|---|
| An image of a whole disk starts unasked | It has every byte, inode and time of its original. All that differs is outside the disk, such as the address or the hardware, and that differs too when a volume moves to another host, which must start. |
| Two clusters of 0.2.0 with the same credentials, names, addresses and files | The stray machine's disk is the very disk that the right one could have. [Its files are kept](bugs/upgraded-clusters-confused.md). |
| An earlier version's backup at the same path on another network file system | With its keeper down, nothing that those versions wrote tells it from the shared folder itself. One start under a later version ends this. |
| Logs that are cut short, and restored holders that answer without a later one's writes | [The disks are those of a history in which the write never happened](catalog-limits.md). A sector of zeros is what a crash leaves of a write that was not synced. |
| A restart waits for every holder, two of three wiped holders wait for `forget`, and a new machine waits for its `--join` | [The same page](catalog-limits.md) has the two histories for each. Going on would trade a wait for a silent loss. |

## Nothing is lost

**A holder that returns with later writes of the same era gives way.** That needs an old or empty disk to have stood in for it, and the other holder's to be old too.
Its later jobs are set aside and listed, and their submitter is told that the catalog has gone back, as tests/cluster/operator/test_returns.py shows. A dispute would end in the same way.
Comparing positions would also stall a cluster for one old disk, since a write that was never confirmed can be in one holder's copy alone.

## Open, though a fix is possible

| Limit | What it would take |
|---|---|
| A member with a damaged revision may answer with old records until it is replaced | Every read from two members. Writes are already [outvoted](bugs/running-member-outvoted.md). A site's etcd shows Troth no members to compare. |
| An old page in a stopped member's database, when no other log is as new | A whole log, which etcd does not keep |
| `delete` while other files fill the holders' disks | Room that is reserved for the catalog on each, and for etcd's next log. Deleting the files first would be deleting on no record. |
| Whoever can take over a listed address gets the keys of a `rekey` | [A certificate for each machine](rekey-recipients.md). Nothing helps against a process that a thief has left behind. |

## No promise is broken

| Limit | Why |
|---|---|
| One credential has every right | A cluster is one account's. Whoever may submit a job may run anything as that account, so lesser rights would protect nothing. |
| A site's etcd must have its roles off | It is used only when named, and its clients are those that the site admits. The values of variables are no longer in it. Arguments are, and such a client can change any job, so name only an etcd whose clients you trust. |
| A stopped dashboard's port, if the browser's warning is accepted | No code of ours runs in that exchange. The manual says how to trust the certificate and so have no warnings. |
| etcd does not check a peer's address behind a translated one | The check cannot pass there. Any holder of the cluster's keys can issue a certificate for any address, so it adds nothing. |
| The StarPU benchmark's ports | They are another program's, and are open only while that benchmark runs. |
