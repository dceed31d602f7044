# Limits of the catalog and of security that were examined and left

Each needs one answer for two histories that look the same, or breaks no promise.

## No machine can tell

| Limit | Why |
|---|---|
| An image of a whole disk starts unasked | It has every byte, inode and time of its original. All that differs is outside the disk, such as the address or the hardware, and that differs too when a volume moves to another host, which must start. It is refused while its original answers at the last address. |
| Restored holders answer without a later one's writes | [The disks are those of a history in which the write never happened](../storage/catalog-limits.md). `--restored` does not help: the backup of a cluster that never grew is given it too, and must open. |
| A restart waits for every holder | [The same page](../storage/catalog-limits.md) has the two histories, and `test_an_old_disk_and_a_laggard_cannot_outvote_the_only_copy` is the one that must wait. A mark of a clean stop would not do: A and B open on theirs and write, B is restored to its marked disk, and B and C open without the write. Four of five holders could outlive one old disk, where all five outlive two. |
| Two of three wiped holders wait for `forget` | The two may have confirmed a write that the third never saw. |
| A new machine waits for its `--join`, and so does one that returns at a new address after all that it knew have left | Neither side knows an address of the other, so no message can be sent. |
| A first machine that an earlier version forgot is not called | No disk has its address. |
| A keeper that gets almost no CPU is given up | In six runs of six of its open test, the keeper had sent no heartbeat and finished no handshake. A machine that is stopped for good looks the same, and G8 forbids waiting for that. Any patience has a starvation that outlasts it. The cost is time only. |
| After an upgrade from e7665cb, commands refuse the folder of a keeper that has yet to start | [It has the bytes of its backup](../bugs/backup-reaches-the-original.md), and the refusal names the way on. |

## Nothing is lost

**A holder that returns with later writes of the same era gives way.** That needs an old or empty disk to have stood in for it, and the other holder's to be old too.
Its later jobs are set aside and listed, and their submitter is told that the catalog has gone back, as tests/cluster/operator/test_returns.py shows. A dispute would end in the same way.
Comparing positions would also stall a cluster for one old disk, since a write that was never confirmed can be in one holder's copy alone.

## Open, though a fix is possible

| Limit | What it would take |
|---|---|
| A link that turns lossy is not always left out in 25 s, and a job beside a thin coordinator can take a minute | Fewer or shorter [checks](../bugs/thin-links-stall.md), which would put out more sound machines. In 16 runs of 16 on a loaded host, the lossy one was left out in time. |

## `rekey` against a thief who has a listed address

Whoever has the old credentials can run a program on every machine, and so read any secret that a keeper has. A [certificate for each machine](../security/rekey-recipients.md) would be stolen too.
So nothing that is said over the network tells the thief from the keeper whose address it took. Delivery over ssh would, but that thief can as well leave a process that reads the new set from the disk.
Only reinstalling helps, as the manual says.

## No promise is broken

| Limit | Why |
|---|---|
| One credential has every right | A cluster is one account's. Whoever may submit a job may run anything as that account, so lesser rights would protect nothing. |
| A site's etcd must have its roles off | It is used only when named, and its clients are those that the site admits. The values of variables are no longer in it. Arguments are, and such a client can change any job, so name only an etcd whose clients you trust. |
| A stopped dashboard's port, if the browser's warning is accepted | No code of ours runs in that exchange. The manual says how to trust the certificate and so have no warnings. |
| etcd does not check a peer's address | The check cannot pass behind a translated address, or on a machine that dials from another interface, so it is off for every member. Any holder of the cluster's keys can issue a certificate for any address, so it adds nothing. |
| The StarPU benchmark's ports | All but the first are MPICH's, which has no authentication, so a secret for the first would close nothing. They are open only while that benchmark runs. |
