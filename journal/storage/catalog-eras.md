# Moving and reviving the catalog without a consensus protocol

## The problem

etcd assumes that a member's disk never goes back in time. If it does, a
member restored from an old disk votes, and an accepted job vanishes. A keeper cannot tell that disk from a reboot.
The catalog must also move from a file to a mirror to etcd as machines join, and come back after a power loss.

## Options

| Option | Verdict |
|---|---|
| Restart members from their disks | Loses writes, as above |
| Detect an old disk with a counter that the others keep | They may be down too, or behind. Reasoned. |
| etcd on one and two machines as well | One backend fewer, but the demo would need etcd. It would also start in about 450 ms where a file took 77 and a mirror 110 (medians of five, load average 10). |
| A separate procedure for each move | Five of them, each with its own crash cases. Reasoned. |
| One handover for all | Chosen |

Nothing serves from a disk that an earlier process wrote. While etcd has a quorum, it replaces the member. In every
other case all holders are stopped, the newest copy is taken, and a new *era* is founded from it. Since a handover needs
every holder, it needs no vote. The cost is waiting for the last holder, or for `troth forget`.

The first plan had ballots, and a promise synced to each disk. They went once it was clear that a one-use name in
memory does the same: a restart or a second handover makes the name lapse.

## Reading the newest log

The obvious tool is `--force-new-cluster`. It drops the entries after the commit index on disk, and etcd does not sync
that index. With it alone, `test_the_last_write_survives_a_crash_of_every_machine` lost an acknowledged write in 6 runs
of 6, on plain kill -9. So Troth reads the log itself, picks the greatest (term, index), and opens a copy in which every
entry is committed. The alternative was a second write after each commit, and after any read that saw a new one. That
doubles the delay for a rare fault; it was not built. The price paid instead is knowing etcd's log format.

Wrong guess: that membership changes should be blanked in that copy. etcd then panicked, "member unknown", on the
entries that name members. Giving the copy a fresh member and cluster id is enough.

## What the tests found

- A member was shown as a holder when it was marked for promotion, before it could vote. Killing another on the
  strength of that could lose the quorum. `status` now waits for the promotion.
- The list of holders was saved up to 200 ms late, so a restart waited for a machine that had been removed.
- `troth forget` waited for the very machines that it was giving up on. If they were silent, repeats of it used up the
  threads that the handover needed. Every test had killed them, which refuses a connection at once; `troth-chaos` found it.
- A copy that failed to open three times counted as missing until its keeper restarted. A full disk causes three failures in a second, so an intact
  copy was written off, and the cluster asked for `troth forget` with every machine healthy. The wrong guess was that passing trouble fails once.
  Telling the causes apart by their errors would miss an etcd that dies without a word. So no failure counts while the disk is nearly full.
  The first cure also let each verdict lapse after a time. Review then made four damaged copies of five take turns for ever, and one damaged copy on a full disk block two
  sound ones. There is now no verdict to lapse: each handover tries every copy, newest first, and the count only says whether it may go on to an older one.
- A damaged log passed for an old one, so damage to two of three lost a write in silence when the third had lagged. Any bad record cannot count as damage, since a
  power loss tears the end of every log at once. A bad record with a sector of zeros is taken as torn, and any other counts its disk as empty.
  That missed 337 of 1,600 flipped bits in records' lengths, since a length that is too great reaches the zeros after the log. So a record that is whole by its own length is not torn either.
- Of 60 seeds of random kills, pauses and wiped disks, 12 rounds each, on 2 to 6 machines, one stalled. The test had wiped
  two of three holders within a second. The third had everything, but nothing could prove it, so the catalog waited for
  the operator, as it should. The test now wipes a disk only when every holder has a copy, and another test covers the wait.

Partitions and real power loss are not in these tests: a pause stands in for one, and kill -9 for the other.
