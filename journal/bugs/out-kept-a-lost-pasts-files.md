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

Finding marks costs one call for each entry of the folder. So only a job that has had a second attempt or coordinator looks.
The list gets its own name by the same leased rename as the files, so a late writer cannot put an older one back.

## Machines that see the folder differently

An NFS 3 server marked its files. After a restore its client saw neither marks nor a list, and `wait` exited with 0. The other order was safe, since every writer reads the list.

| Option | Verdict |
|---|---|
| A writer that sees no marks names every other file, if another result may have been written | Sound, but not enough by itself. `troth down` and `up` begin a timeline, so at a site with only NFS 3 a user's notes failed `wait`. Three tests showed it. |
| If `submit` sees no attributes, every machine lists | Chosen, with the first for the other jobs. The submission is the same in every past, so such a list is whole. |
| Put the mark in the nanoseconds of the file's time, which NFS 3 carries | Not built. `touch` would remove it, and some file systems keep only seconds. |

Another result may have been written once the job has been carried into a new timeline, or a try has begun for another hash. Its record keeps that. A second attempt or coordinator alone does not count.
So a needless refusal takes a `submit` that saw attributes, a writer that sees none, and one of those two.

A wrong guess: that marks in subfolders went unseen. A result's files cannot have folders.

A site's etcd that is restored together with every machine begins no timeline, so with one they do count.

**Left.** The list holds only names, so a user's file that takes one is blamed.

`wait` speaks of the moment when the job ended. Whatever changes the folder later is not seen, and that includes a later past which a second restore has undone.
