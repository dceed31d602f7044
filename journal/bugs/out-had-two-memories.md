# `--out` was remembered by marks or by a list, and both erred

- **Found by** a model reading the specifications of file systems, and the project's own documents.
- **How it showed.** SMB drops an attribute with no value, so two pasts were mixed with exit status 0. A writer that saw no attributes failed a sound job. A user's file was blamed for having a listed name. And a backup in which the job was done brought back `wait`'s old verdict, over another run's files.
- **Fix.** There is one list, always, with each file's size and checksum and the result that wrote it. `wait` has a keeper read it again. [The earlier choice](out-kept-a-lost-pasts-files.md) of marks had been made to avoid a hidden file.
- **Earlier releases.** Their lists and marks are still read, for the jobs that they submitted, and never written.
- **Tests.** `account_out_folders` and `account_out_site`. Three of their tests were open ones.
- **Cost.** One hidden file for each job that writes any. One more sync for each emitted file. `wait` makes two more calls, and takes 20 s if the folder hangs.

| Choice | Why |
|---|---|
| A file filled from segments is known by its size and first 64 KiB, and told from another result's by its pieces' checksums | To read it whole would undo the writing in parallel. A user's file is blamed only if it has that name, size and start. |
| A try replaces the list once, and then appends | An emitted file's checksum is known only when it is drafted. To write the list again for each would be quadratic. |
| If no keeper can look, `wait` says so and keeps its status | A dead mount would otherwise fail `wait` for a job that was sound, long ago |
