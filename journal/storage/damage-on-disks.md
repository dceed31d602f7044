# Checking what comes from a disk

One flipped bit in a cached input changed a result, and one in etcd's database changed what `wait` printed. Files were checksummed once,
and then trusted while their size and time stayed the same, which is just what decay leaves alone. etcd checks its log but not its database.

**Inputs.** Three ways were weighed.

| Way | Why not, or why |
|---|---|
| The keeper hashes every input again before each checkpoint and at the end | A pass over gigabytes on every machine at every checkpoint, and it does not see what the node saw |
| The keeper holds inputs in sealed memory files | Up to 2 GiB an input on every machine, outside the budget |
| The node checks what it reads (chosen) | One hash of bytes that are in its cache anyway. Checksums are by mebibyte, so that a part can be read. |

A node that finds damage exits rather than throw, because a task could catch the error and turn it into a result.

**Programs** are read by the kernel, page by page. Running them from a memory file would be exact, but `perf` and other tools then lose the
symbols. A program is a few megabytes, so the keeper hashes it again before a checkpoint or a result counts, and before any verdict against the job.

**The catalog.** Each value in etcd carries a checksum of its key and itself. A mark at both ends tells it from the bare values of older
releases, which are accepted only from an older release's disk or a site's etcd.

The first repair replaced any member that gave a damaged record. It failed the third round of a test that damages one member after another: damage
that nobody has read yet piles up, so the first full read found all three members damaged, each in another record, and all three resigned. Repair is now
by record. A read fills its gaps from other members at the same revision and writes the record again, and a rebuild fills them from the other copies.
A scrub keeps damage from piling up, and from spreading in a snapshot. It first read only the database. A fault run then damaged three logs, minutes apart, and the next restart
found a quorum of them cut short, so the scrub reads the log too. A log cannot be mended by record, so that member is replaced, but only while all the others are well.

etcd's own corruption check was not used: it raises an alarm that stops all writes, and mends nothing.

**Whose word.** Credentials were the cluster's only identity, and sites reuse them. The id is checked in each request and not in the TLS handshake, because
a new machine has to learn it, and the refusal should say why.
