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
