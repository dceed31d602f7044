# Where checkpoint copies go, and how they are found

**The catalog's record** is an attempt, an epoch and a count of parts. Listing the holders would make it grow with the
cluster, and would be wrong after a machine returned with an old or empty disk. Instead each machine says what it really
has when it prepares an attempt, in a round that is needed anyway to collect ports. A file that a node finds corrupt is
deleted, so falling back to the other copy, and then to the root, needs no further logic.

**The partner** was first the next machine in order. Reasoning about a lost rack showed that this loses both copies of
nearly every part in it. The machine halfway round does not, and pairs machines off: with 10 of 1,000 lost at random, both
copies of some part go about 4.5% of the time, against 9% for the ring (calculated). But halfway moves whenever the count
changes, and everybody would then copy everything again just after a failure. So a machine keeps the partner that it had.

**When a part has no copy** and some machine is down, the job waits for as long as it took to reach the checkpoint, and
then starts from its root. A partition that heals loses nothing, and a loss for good costs at most twice the minimum.

**The copy** is sent with `sendfile`, outside TLS, and checked against a checksum sent inside it. Nodes' values already
cross the network unencrypted. The two keepers together spent 1.75 and 2.8 CPU seconds on a gigabyte over loopback, in two
runs on an overloaded virtual machine. A profile put 4% of that in the checksum and the rest of its top entries in the
kernel: copies, fresh pages and ext4. Copying inside TLS was not built, so what this saves is not measured.
