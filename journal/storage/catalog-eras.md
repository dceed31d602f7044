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

## What each fault leads to, in 0.4.0

| Fault | What the keepers do |
|---|---|
| A member's keeper or etcd exits | Remove it at once. Add another machine, or the same one when it returns, as a learner with an empty folder, and promote it when it has caught up. |
| A member is silent for about three seconds, or seven on 1,000 machines | The same |
| A member cannot read, though its keeper answers | Change etcd's leader, whose fault it may be. Replace the member if it still cannot after three seconds. |
| Members are lost one after another | Shrink, down to two members. The last two need none of the others. |
| One of two holders restarts, with any disk | Compare both disks and go on from the newer |
| Most members stop at once, as in a power loss | Wait until every holder is back, then start a new etcd from the newest log |
| A member dies while the keepers restart etcd to clear an earlier release's variables | Go on without it, unless it is the holder whose name comes first, or another has restarted too. Then wait for it. |
| A record is damaged in one member's database | Read it from another member, and write it again. Every value has a checksum, and each member reads all of its own every 30 s, or up to every 10 minutes in a large catalog. |
| A record's revision is damaged in a running member's database | Take what is read, and the outcome of a write, from the two members that agree. Replace that member when it next reads its records. |
| Records are damaged in stopped members' databases | Take each from a copy in which that very write is sound. If there is none, wait for the operator. |
| A stopped member's database may hide a write or a deletion: its structure, a key or a revision is damaged, or it lacks the last writes that it claims | Replay its log, if that still begins at the start. Otherwise use another copy, or wait for the operator. |
| A running holder's `records` is damaged or deleted | Write it again from memory. Each reads it every second, or up to every 30 s in a large catalog. |
| Stopped members' databases differ where their logs do not | Give each record the state that most have |
| A running member's log is damaged, cut short or deleted | Replace that member, when all the others are well. Each reads its log as often as its records. |
| A stopped member's database has writes that every log lacks, as in a backup of running keepers | Go on from that database |
| Entries are damaged in stopped members' logs | Take each from a log in which it is intact |
| A file is damaged, or a log is cut short, has lost sectors or cannot be mended so | Count that disk as empty, unless the entries after the damage show that a sound log is as new. Use its log up to the damage if no other is newer. |
| etcd cannot open an undamaged log | Use another that is as new. If there is none, count that disk as empty after four failures. |
| Other files fill the holders' disks | Go on in room that they have reserved, even after a restart, so `troth delete` still works |
| The disk of either of two holders is full | Move its file to another machine, if one has room |
| Most holders can no longer run etcd, or have no room to start it again | Go back to files on two machines, until they can |
| As many disks come back empty as a write needs, or every log is older than another machine remembers | Wait for the operator, since writes may be lost |
| A holder returns with writes that the others lack, since they all went on from old disks | Answer nothing while both sides are up. `status` says how to go on from either, and the jobs that only the other has are then set aside. A holder gives way by itself if no job was accepted, ended or deleted on its side, or if it has been forgotten since. |
| A machine returns when all that it knew have left | The coordinator calls it at its last address |

A keeper's catalog takes three ports, from `--ports` if it is given. Its files are in `catalog/` in the keeper's folder.

| File | Contents |
|---|---|
| `records` | The records, or those that etcd began with. It has a checksum, a format version and the cluster's id. |
| `records.spare` | The same, while no other machine holds the catalog |
| `reserve-*` | Room to write `records` and `peers` on a full disk: twice each file's size, and 4 MiB more while there is a job. etcd's database has 4 MiB more, if its file system can reserve that. |
| `offers` | What a machine without the records has agreed to hold |
| `site-*` | How far the site's etcd is known to have come |
| `etcd-*/` | etcd's data. It reserves 128 MB for its log, and drops history after a minute. |
| `etcd.log` | etcd's errors |
| `peers` | Where the other machines were last heard |

A member calls an election after 0.7 to 1.4 s of silence, so writes resume about a second after etcd's leader is lost. To time calls and faults on loopback, run
`CATALOG_MACHINE=build/tests/catalog_machine python3 tests/catalog/measure.py calls`, or the same with `faults` or `elections`.
[The journal](../main-job/earlier-figures.md#the-catalogs-times-020-or-earlier) has an earlier version's results.
