# Another account could add a file that a keeper obeyed

- **Found by** the project's own documents. A file named `stop`, in a `--dir` that was sticky, was root's or held a colleague's file, ended the keeper.
- **Cause.** Such a folder [kept its group's right to add](group-could-replace-credentials.md).
- **Fix.** It is refused, and the message names a folder below it to use. Its mode is no longer changed.
- **Wrong first.** A fresh tmpfs is sticky and open to all, and was refused even inside a private folder, where no other account gets that far.
- **Test.** `test_a_folder_that_others_can_add_to_is_refused`, in tests/cluster/operator/test_open_folders.py.
- **Cost.** A cluster that already lives in such a folder needs `chmod go-w` on it, or must be moved.
