# `delete` in a backup of a launcher's folder deleted the original's jobs

- **Found by** a model testing the operator's tools.
- **Showed as** just that, for a cluster of `up --hosts --disk`.
- **Cause.** A copy was known by its keepers' folders, and with `--disk` the launcher's folder has none.
- **Fix.** `hosts.json` notes its folder's birth, as `keeper.json` does. Commands in a copy are refused until they are given `--connect`, or `up --restored` has run there.
- **Test.** `test_commands_in_a_copy_of_the_launchers_folder_leave_the_original_alone` in tests/launching/test_ssh.py.

## A copy that an earlier release's folder left

It has no such note. But a keeper that this version has started says which folder launched it, and a `hosts.json` that is older than its folder was copied there.
The test is `test_a_copy_of_an_earlier_launchers_folder_leaves_the_original_alone` in tests/launching/test_ssh_refusals.py. Until its first `up`, each command in such a folder makes one more connection.

A copy that kept no times, of a cluster that still runs an earlier release, differs from its original in nothing that either has recorded.
So `cancel`, `delete`, `forget` and `retire` are refused in both, until the cluster has been upgraded or they are given `--connect`. The same test shows it. So are [`down` and `rekey`](rekey-through-a-copy.md).
