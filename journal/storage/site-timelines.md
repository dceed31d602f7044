# When a site's etcd begins a timeline

## The problem

A backup of an etcd has every record that Troth could write to prove it current. Only the last coordinator knows its last write, and it may be dead. The keepers' marks show a loss only if some keeper that heard of a later write is up and has not been restored.
So [a restore of everything passed unseen](../bugs/site-restore-began-no-timeline.md).

## The options

These were reasoned. The last was built, and each of its three parts has a test that fails on the release.

| A new coordinator begins a timeline | Verdict |
|---|---|
| If its process has not served in the last one | Mends the find. But a keeper that slept from before the backup has served in it, and knows no better. |
| Always | Sound and shortest. But each death of a coordinator would stop all groups and lingerers, and mark every job as having a possible lost past, which makes drains wait for the dead machine. |
| Never, but each reign notes its last write | Guards checkpoints and followers, which have moments. Running groups, salvaged parts and the keepers' fences have none. |
| If it has lost touch for some seconds | A guess from a clock. A script restores an etcd in two. |
| If a lease's time to live has jumped, or a TLS session cannot be resumed | Both live only in etcd's memory. The first rests on clocks, and a proxy defeats the second. |
| **If it has not served in the last one, or etcd has not run without a break** | Chosen |

## Evidence that etcd has run without a break

Each write of a coordinator stores etcd's id, its leader's term and the length of its log, as last read. The successor compares them with the present.

- Members that start from restored folders hold an election, so their term is above any that the restored records name.
- `etcdctl snapshot restore` begins a new log. Its term may be the same by chance, and in a young etcd usually is, but its log is then shorter.
- An ordinary election in etcd looks like a restore. That costs only time, and only if the coordinator is lost before it has written again.

An etcd that tells the length of its log only to `root` gives no such evidence, so each new coordinator begins a timeline there.

## The coordinator that slept

A wrong guess was that only a new coordinator need ask. One that is paused while another reigns finds its own last write in an etcd that was restored to just that point, and goes on.
So a coordinator reads the same figures after a write, once a second at most, and before it confirms that write. If they show a break, it asks the machines that follow it.
It resigns if one has restarted or has heard of another writer, or if it has lost one since it last looked. Its successor then finds the break.

Machines that were down already are not asked, or every election in etcd would begin a timeline in a large cluster.

## What is left

A lost past goes unseen only if all who knew of it are restored or off, one keeper that knew nothing has run throughout, and one of these holds:

- etcd is restored with its memory, as from an image of a running virtual machine.
- It is restored from a snapshot under its old id, and has come to the same term and a longer log than the original's before Troth next writes.
- That keeper is the coordinator, and the lost past was made wholly by machines that it had already counted as down.
