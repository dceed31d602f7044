# Where checkpoint copies go, and how they are found

**The catalog's record** is an attempt, an epoch and a count of parts. Listing the holders would make it grow with the
cluster, and would be wrong after a machine returned with an old or empty disk. Instead each machine says what it really
has when it prepares an attempt, in a round that is needed anyway to collect ports. A file that a node finds corrupt is
deleted, so falling back to the other copy, and then to the root, needs no further logic.

**The partner** was first the next machine in order. Reasoning about a lost rack showed that this loses both copies of
nearly every part in it. The machine halfway round does not, and pairs machines off: with 10 of 1,000 lost at random, both
copies of some part go about 4.5% of the time, against 9% for the ring (calculated). But halfway moves whenever the count
changes, and everybody would then copy everything again just after a failure. So a machine keeps the partner that it had.

**A third copy.** Pairs fail 4.5% of the time when 1% of 1,000 machines go, and always when it is every hundredth, since 500 is
a multiple of 100. So large clusters keep three copies, in closed groups: 333 fatal triples and not a ring's 1,000, which is
2.4 chances in 10,000 for ten machines (calculated; a test draws 20,000 such losses). The middle third of the list is taken
backwards, so that no stride of ten lines up with a group. It doubles the copies' traffic. Parity would cost less, but needs
the same bytes from a whole group at once, and was not built. Keeping the previous checkpoint on another partner was no cheaper:
files are shared between checkpoints, so it is a third copy of nearly all of them.

The first threshold was 100 machines. The `hundred` scenario failed on it: 104 machines shrank to 95, went back to pairs, and
the next two deaths sent the job to its root. It is now 65.

A random tenth of 1,000 machines still has all of some group 28% of the time (calculated). That is a partition far more often than
three deaths, so a large cluster waits at least two minutes, even if starting over would be quicker. Closed groups are the best that three
evenly spread copies can do. A fourth would make it 2.5%, for half as much copying again in every job, and the wait already saves the
checkpoint. So it was not built.

**Far apart by name.** Distance was first measured by position in the attempt. But a machine that returns goes to the end or into another's gap,
and a lost partner was replaced by whoever had room. So it is now measured in the order of names, and no fifth of that may have all three copies.
A test loses and returns machines for 40 attempts.

Stand-ins in network namespaces ran `couriers`. A tenth were cut off one by one over 4 s, and let back after 40 s. All results were right, and none
started from the root:

| Cut off | Machines | Last given up | Running again |
|---|---|---|---|
| Neighbours by name | 100; 128 | 8.0 s; 6.3 s | 8.8 s; 8.2 s |
| At random | 100; 128 | 5.8 s; 6.3 s | 6.4 s; 7.1 s |
| At random, with the coordinator | 128, twice | 6.2 s; 7.9 s | 6.8 s; 15.9 s |
| With every copy of one part | 100 | 7.2 s | 44.2 s, which is 4 s after the heal began |

**When a part has no copy** and some machine is down, the job waits for as long as it took to reach the checkpoint, and
then starts from its root. A partition that heals loses nothing, and a loss for good costs at most twice the minimum.

**The copy** was first sent with `sendfile`, outside TLS, and checked against a checksum sent inside it. Nodes' values already
cross the network unencrypted. The two keepers together spent 1.75 and 2.8 CPU seconds on a gigabyte over loopback, in two
runs on an overloaded virtual machine. A profile put 4% of that in the checksum and the rest of its top entries in the
kernel: copies, fresh pages and ext4. Copying inside TLS was not built, so what this saves is not measured.
It now goes inside TLS, since values no longer cross in the clear. That also drops the sender's pass for the checksum, and a round trip for each file.
