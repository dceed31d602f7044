# The group of a cluster's folder could replace what was in it

- **Found by** the project's own documents.
- **Cause.** A folder that the user had made under `umask 002` was used as it was. [Refusing it](folders-above-unchecked.md) had barred ordinary set-ups.
- **Fix.** Troth mends the mode of the user's own folder. It loses the group's right to write. One that holds another account's file is a project's too, so it only gets the sticky bit: the group can add to it, and cannot rename or remove the user's files.
- **Wrong first.** Only an empty folder lost that right, so the group could still add to one that held credentials, or a cluster of an earlier release.
- **Test.** The last two of tests/cluster/operator/test_open_folders.py.
- **Cost.** If `--dir` is a folder that colleagues work in, they can no longer replace each other's files at its top. If they have none there, they can add none.
- **Left.** In a sticky folder the group can still make a name that Troth has yet to use. Settings, credentials and folders of another owner are refused, but other files are not checked.
  A file named `stop` ends a keeper on loopback, as tests/open/test_group_folder.py shows. Only taking the group's right to write closes every such name, and that would lock colleagues out of a project's folder.
  0.3.0 also allows a sticky folder that is open to all, such as /tmp, and one of root's. Their modes cannot be changed.
  The owners of the folders above are still trusted. Their modes are not the user's to change, and a colleague's project has the very owner and mode that a trap has.
