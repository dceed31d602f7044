# Outside contracts: Slurm, OpenSSL, fsync and etcd

Our use of each was read against its own documentation. Where the two disagreed, the behaviour was tried for real.
All runs were on a 32-core virtual machine that other work kept at a load of 30 to 220.

## Slurm 22.05

Read: `srun(1)` on `--exclusive`, `--cpus-per-task`, `--mem` and `--no-kill`, and the variables that it sets.

**Wrong: the documented command used one core of each node.** `srun --exclusive` means whole nodes for a job, but for a
step it implies `--exact`. Our test cluster had Slurm's default selector and no affinity plugin, so it never showed. With
`select/cons_tres` and `task/affinity`, on nodes of four CPUs and with one task a node, `nproc` in a task gave:

| Allocation | Options of `srun` | Cores |
|---|---|---|
| none | `--exclusive` | 1 |
| none | `--exclusive --cpu-bind=none` | 1 |
| none | `--cpus-per-task=4` | 4 |
| `salloc --exclusive` | `--exclusive` | 1 |
| `salloc --exclusive` | none | 4 |
| `salloc --exclusive` | `--exclusive` with `--whole` or `--overlap` | refused |

The docs now give `--exclusive` to `sbatch` alone, and a step that has one core of a larger allocation says so. Troth
could widen its own affinity, but those cores are not the step's to take. The manual also says that `--exclusive` gives
no extra memory, so the docs add `--mem=0`.

Right as it was, by reading: the memory limit is sought in every ancestor cgroup. The manual expects a step to die with
its node even under `--no-kill`; the test that kills a node shows that ours goes on. Not tried: `task/cgroup`, and any
later Slurm.

## OpenSSL 3.0

Read: `SSL_set_tlsext_host_name(3)`, and the host's `openssl.cnf`.

**Wrong: a site's etcd was checked against its name, but never sent it.** A proxy that routes by name needs it. The name
is now sent, unless it is an address.

**Wrong: we took a handshake to be cheap.** A statically linked OpenSSL still obeys the host's configuration. This host's
prefers P-384, which makes a handshake cost 13.4 ms of CPU for both ends together, against 2.2 ms with an empty
configuration. The first guess, that Debian's static library lacks its assembly, was false: it signs as fast as the
shared one. Troth could name its own curves, but they are the site's to choose, so it now makes fewer handshakes. Not
sending the authority's certificate, which the peer has, took one from 13.4 to 7.3 ms, in single runs at different loads.

The cost showed when the tests first ran on two cores. Of 62, one failed: `troth up --machines 36` never came up. A call
that timed out closed its connection, and each retry began a handshake, which made the next call slower.

| Added in turn | Starts that came up |
|---|---|
| Nothing | 0 of 1 within 40 s |
| A handshake may finish after its caller has left, into the pool | 0 of 1 |
| So may the reply to a transaction or a greeting | 0 of 1 |
| No handshake starts behind one that is over 20 ms old | 5 of 6 |
| Keepers that hold no part of a new catalog back off | 12 of 12, in 4 to 14 s |

Changes of membership still close their connection at the deadline, since a late one could act on a stale view.

The same collapse came with 32 writers on one core, where a second try every 200 ms multiplied the load. Patience is now
twice the recent time of a call, and the pool holds 64 connections, not 8. With Debian's etcd on one core, that test
failed before and passes in 47 s now, in one run each.

Right as it was, by reading: both ends demand a certificate, the error queue is cleared after a failure, MACs are compared
in constant time, and a keeper ends by `_exit`, so OpenSSL's exit handler never runs under its threads.

## fsync

Read: PostgreSQL's wiki page on fsync errors, and the message of its commit that made them fatal.

**Wrong: a sync on a new descriptor proves less than we thought.** Linux forgets a failed write once it has evicted the
file's inode. A program or input may lie unsynced in the cache for a day, and was then linked, synced and counted as a
copy on the strength of a checksum taken when it arrived. It is now checksummed again after the sync: an error that the
kernel remembers fails the sync, and one that it forgot fails the read. The test damages the cached file and restores
its time; no real device was made to fail.

Right as it was, by reading: a file is synced before its rename and its folder after, new folders are synced in their
parents, and a failed sync of a kept file is never retried.

## etcd

Read: the change log of 3.5, the release notes of 3.5.3, and the start of the guides to upgrading to 3.5 and 3.6.

| Version | Catalog tests |
|---|---|
| 3.4.23, Debian 12 | Pass |
| 3.5.16, Debian 13 | Pass, twice, with no change to our flags or to the reader of its log |
| 3.4.16, the newest that conda-forge offered | The test with 32 writers failed at a load near 200 and on one core, and passed otherwise |

`troth doctor` called every 3.5 a problem. It now accepts 3.5.3 and later, which fixed a committed write that a crash
could lose. By hand, a cluster made with 3.4 opened with 3.5 and kept its result. Going back, 3.4 refused the log, and
after three tries Troth said that every copy was lost, though 3.5 then opened it again. The message now names this cause too.
3.6 renames the experimental flags, of which we use one, and has not been tried.
