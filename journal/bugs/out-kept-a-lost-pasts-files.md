# A job's `--out` kept the files of a lost past

A job ended and wrote its files. The catalog was restored from before that, the job was sent other messages, and it ended again with files of other names. The folder had both, and `wait` exited with 0.

| Option | Verdict |
|---|---|
| Read the heads of the life's other results, and name their files | Built in 85aa8570, and deleted. A result that was deleted, erased by the restore or on silent machines went unseen, and so did spare names. It needed the repairer's whole account. |
| After any new timeline, name every file that is not the result's | A power cut begins a timeline too, so a user's own notes in the folder would fail `wait` |
| List the names in the folder, before any file has one | The folder is the one place that no restore of the cluster touches. But the list stays, and a script that expects just its own files there stops. |
| The same, only for jobs that had a message or another job's result | Built in 3111ffee. A tester then named a file by the clock, and had two pasts with no error. A flipped bit in the list went unseen too. |
| Keep the list in an extended attribute of the folder | ext4 has 4 KiB for all of a folder's, which its access lists need too |
| Mark each file with an extended attribute | Chosen. Nothing shows, and the mark comes and goes with the file. NFS 3 has none, so there the list stays, with a checksum. |

The list gets its own name by the same leased rename as the files, so a late writer cannot put an older one back.

## Machines that see the folder differently

An NFS 3 server marked its files. After a restore its client saw neither marks nor a list, and `wait` exited with 0. The other order was safe, since every writer reads the list.

| Option | Verdict |
|---|---|
| A writer that sees no marks names every other file, if another result may have been written | Not enough by itself. `troth down` and `up` begin a timeline, so at a site with only NFS 3 a user's notes failed `wait`. Three tests showed it. |
| If `submit` sees no attributes, every machine lists | Chosen, with the first for the other jobs. The submission is the same in every past, so such a list is whole. |
| Put the mark in the nanoseconds of the file's time, which NFS 3 carries | Not built. `touch` would remove it, and some file systems keep only seconds. |

A wrong guess: that marks in subfolders went unseen. A result's files cannot have folders.

## Knowing when to look

At first only a job with a second attempt or coordinator looked for marks. A writer that sees none named the other files only after a new timeline, a try for another hash, or with a site's etcd.
Each of those tests was added after a mix had got past the earlier ones. Two more were then found by reading, and both gave exit status 0 when tried:

- Images of every machine's memory are restored. The job is in its first attempt, under its first coordinator and timeline.
- The keeper may not read the lost past's file. `lgetxattr` gives `EACCES`, which was taken for no mark.

The first shows that nothing in the cluster can say that there was no other past. Its tests put a marked file in the folder of a running job; no real images were restored.

| Option | Verdict |
|---|---|
| Always list, and have no marks | The simplest, and the same on every file system. But the list can never be removed, and 6777516b left none. Of the cases that once failed, one compares the folder's names with `["early", "late"]`, and another waits until a file is alone there. Users' scripts do the same. |
| Keep the list on the keepers' disks | They go back too |
| Keep it above the folder | That may be another's, or not shared, and the list would not move with the folder |
| Always look, and name every file whose mark cannot be read | Chosen. The record's `out_result`, the case for a site's etcd and two fields of the request went. |

`llistxattr` needs no leave to read a file, so on a disk a colleague's private file is seen to be unmarked. Linux's NFS 4.2 client returns an empty list for such a file, with no error (`nfs4_listxattr_nfs4_user`), so there it is named.
That is from the kernel's source, and the test imitates it. No real NFS was tried.

The look is one call for each entry, and on a network's file system a round trip. A job of one file, from `submit` to the end of `wait`, on a busy host with ext4:

| Other files in the folder | Without looking, ms | Looking, ms |
|---|---|---|
| 0 | 398, 316, 391 | 404, 379, 392 |
| 100,000 | 432, 493, 562 | 1,311, 1,168, 1,285 |

**The price.** Two set-ups now get exit status 1 with no fault at all, though the result's files are written:

- `submit` sees attributes and the writer does not, as on an NFS 3 server and its client, and the folder has other files. To submit from a client, or to give a new folder, avoids it.
- The folder is on NFS 4.2, and has a file that the keepers may not read.

Neither can be told from a lost past. To excuse files that are older than the submission would trust the server's clock.

**Left.** The list holds only names, so a user's file that takes one is blamed.

`wait` speaks of the moment when the job ended. Whatever changes the folder later is not seen, and that includes a later past which a second restore has undone.

## What a second reading found

The job's inputs were never named, and any file counts as one if it has the bytes of an input that the writer does not see at its path. So a lost past's copy of an input gave exit status 0, although it was marked.
Inputs are now named like other files. That adds a needless refusal where marks cannot be read, or where a lost past listed an input's name.

The folder is asked only when files are written. If a job ends in one past, writes again in a second, and a backup of the first is then restored, `wait` repeats the first verdict over the second's files.
That was reproduced and is not mended. Refusing to write beside another result's files would fail a job that lost its result half way, and a client that looks for itself may not see the folder or its marks.

Also left: a job is done, an earlier backup lets it end differently, and then a later backup is restored, in which it is done the first way. `wait` exits with 0, as it did that day, and said that the files *are* in the folder.
The second run's `wait` had named the mix and exited with 1. It is the same as another job's writing there after this one has ended, so `wait` now says only that the job wrote them.
To ask the folder at each `wait` would make an ended job's verdict change, and fail whenever no machine can read the folder. It is a known issue, with a test.
