# A job's `--out` kept the files of a lost past

A job ended and wrote its files. The catalog was restored from before that, the job was sent other messages, and it ended again with files of other names. The folder had both, and `wait` exited with 0.

| Option | Verdict |
|---|---|
| Read the heads of the life's other results, and name their files | Built in 85aa8570, and deleted. A result that was deleted, erased by the restore or on silent machines went unseen, and so did spare names. It needed the repairer's whole account. |
| After any new timeline, name every file that is not the result's | A power cut begins a timeline too, so a user's own notes in the folder would fail `wait` |
| Mark each file with an extended attribute | Nothing shows, but NFS 3 has none, and finding the marks means reading the whole folder |
| List the names in the folder, before any file has one | Chosen. The folder is the one place that no restore of the cluster touches. |

The list's price is a file that stays. Deterministic tasks can end in two ways only if they had a message or another job's result, so other jobs leave none.
The list gets its own name by the same leased rename as the files, so a late writer cannot put an older one back.

`wait` speaks of the moment when the job ended. Whatever changes the folder later is not seen, and that includes a later past which a second restore has undone.
