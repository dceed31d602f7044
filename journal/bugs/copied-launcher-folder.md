# `delete` in a backup of a launcher's folder deleted the original's jobs

- **Found by** a model testing the operator's tools.
- **Showed as** just that, for a cluster of `up --hosts --disk`.
- **Cause.** A copy was known by its keepers' folders, and with `--disk` the launcher's folder has none.
- **Fix.** `hosts.json` notes its folder's birth, as `keeper.json` does. Commands in a copy are refused until they are given `--connect`, or `up --restored` has run there.
- **Test.** `test_commands_in_a_copy_of_the_launchers_folder_leave_the_original_alone` in tests/launching/test_ssh.py.
- **Left.** A copy that was made before this version's first `up` has no such note.
