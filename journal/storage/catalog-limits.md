# What the catalog cannot promise, and why

Each of these breaks the letter of a guarantee. In each, two histories look the same to the machines that must decide, and need different answers.

## Every disk that saw a write goes back in time

Let a write be synced on A and B, and let both be restored to copies from just before it while all machines are off. Every bit in the cluster is then as in a history where the power failed before the write, and that history must open.
A log whose very last writes are zeroed is the same, since a crash leaves that. [Other losses in a log show](../bugs/lost-log-entries-passed-for-a-crash.md). Only a witness outside those disks could tell, and a third machine that saw the write is already used as one. A lone machine's second file and the mark for a site's etcd add witnesses where they are cheap.

## A machine restored to when it was alone, while the others cannot reach it

Its disk and its silence are those of a cluster of one that has restarted, which must open. [The others now call it](../bugs/founder-with-an-empty-disk.md), so this needs all of them to be off or cut off. One side's jobs are [set aside](results-set-aside.md) when they meet.

## `forget` of machines that are only cut off

The side that is told cannot tell a partition from a loss, which is why it needs telling. The other side has a quorum and hears nothing. Both then confirm writes, and two catalogs cannot be merged: each may have given one job id to different jobs.
The command now [looks for a working catalog first](../bugs/forget-through-a-stale-machine.md), so this needs the operator to be cut off with the minority. It now needs `--force`, and [makes a new cluster](results-set-aside.md).

## Two of three holders wiped together

A write needs two members, so A and B may have confirmed one that C never saw. That C never stopped does not help: it may have been cut off for that moment, while A and B even elected another coordinator.
Going on from C unasked would turn a stall into a silent loss. Syncing every write on all three would end this, and would stall the cluster whenever one machine is slow.

## A restart waits for every holder

Let A and B have a write that C lacks, and let B return with an older disk. B and C are a majority, and look exactly like a majority after a power loss with nothing missing. So a cluster can either open with a majority or outlive one old disk, and not both.
The guarantees choose the second. With two machines, one cannot tell the other's death from a cut, and both going on would make two catalogs.

## `rekey` and a thief who has joined

Every member may run any program on every machine as the keepers' user. So a thief who has held the credentials can have left a process that reads the new ones from the disk, whichever way they travel. Leaving a listed machine out would need an
identity for each machine that the shared authority's key cannot forge, and every machine has that key.

Nor can the command tell who is a thief. The open test's thief joins with the very command that `test_a_repeated_rekey_includes_a_machine_that_joined_meanwhile` gives an honest machine, which must get the new set.
The two differ in a name that the joiner chooses. Any rule that passes one test, such as serving only the machines that `up` started, fails the other. Only the operator knows, and says so with `retire` or `forget`.

## A new machine whose `--join` addresses have all died

It knows no other address, and no other machine knows its own.

## A holder of 0.2.0 on fixed ports, with no job in common, that missed the last era

Its disk has only a name and an address, which a machine of another such cluster may have too. Taking it in could take a holder from that cluster, so it waits for the operator.

## The limits, and a site's etcd, in 0.4.0

- Zeros in place of a log's very last writes, which its database did not yet have, are what a crash leaves. That log counts as a disk that was restored.
- A whole page from an earlier time, in the older part of a stopped member's database, is found only if another member's log is at most 256 entries behind, and has none that etcd has since replaced.
- Restored holders answer without a later holder's writes until it returns. If an old or empty disk has stood in for that holder meanwhile, the later jobs are set aside with no question.
- A machine that is restored to a disk from when it was alone listens for half a second, in which the others call it. If none can, it believes
  that it is still alone. With `--join` naming another machine it waits to hear from one, or five seconds if `troth forget` had left it alone.
- A new machine knows only the addresses that `--join` named, until one of them answers. If they all fail before that, it
  waits for one to return. Restart it with `--join` naming a live machine.
- An emptied disk counts as lost until its machine has the records again. So two of three holders that are wiped close
  together make the catalog wait for `troth forget`, even if the third never stopped.
- Each restart or move of the catalog that follows a change to its jobs adds about 100 bytes to the holders' messages, for good.
- On a full disk the records can grow by 1 MiB, and past that only as far as they compress. A keeper needs a few KiB to start.
  A file system that copies on write, such as ZFS or Btrfs, reserves nothing, so there another program can take the room first.
- A write to the files rewrites them whole, so it slows as jobs pile up. `troth delete` removes old jobs.

A new coordinator checks the records against a sum that is stored with them. If an endpoint gives an old record or hides one, it reads from the next.
If all do, the keepers wait until the site has mended its etcd, or the same command takes the records as they are. So do not edit Troth's keys.

The keys on which writes are conditional have copies under `echoes/`. An endpoint in which one differs from its echo is passed over, and so is one that lacks confirmed writes.
If no other answers, `status` names the echo, whose deletion takes the key as it is.

Name every member as an endpoint. A damaged member looks like a snapshot, so a loss is believed only once most of etcd's members show it.
Until then nothing is written back, `forget` refuses, and `status` says how many do. To name more, stop the cluster and start it with the longer `--etcd-endpoints`.

| etcd | |
|---|---|
| 3.4.23 and 3.5.16, of Debian 12 and 13 | Pass the catalog's tests. CI uses the first. |
| 3.4.16 | Passes them, except 32 writers at once on a starved host. Its gateway gives at most 4 MiB at once, so listings come in smaller pages. |
| 3.5.22 and later, 3.6, 3.7 | Tested only through a stand-in, which has their options and their refusal of a database that is ahead of its log. `troth doctor` flags 3.6 and later as untested. |
| 3.5.0 to 3.5.2 | Can lose a committed write in a crash, so the keepers do not use them, and refuse a site's |
| From 3.4 to 3.5 | Run `troth down`, upgrade every machine, and run `troth up`. |
| From 3.5 to 3.4 | 3.4 cannot open the catalog, so the cluster waits. It is intact: go back to 3.5, and do not run `troth forget`. A machine with 3.4 runs jobs in a cluster of 3.5, but never becomes a holder. |
