# `--resume` gave the old answer for files that a watched process had used

**Found by** models testing the runtime and the clients. Each showed as exit status 0 after a change between two runs.

| The job had | Cause | Fix |
|---|---|---|
| Linked a file or folder into its own folder | Only the link's path was noted, and that was the job's own | A file is noted by its real path too. Making or removing a name excuses only that name. |
| Used `cd` or `realpath` on a link that now leads elsewhere | Only the real path was noted | Where the link led is noted, and what was read there is compared where it leads now |
| Failed to create the file, opened it only for a lock, or moved another into its folder | A change was noted before the call, for good | It is noted after a call that succeeds. A descriptor that appends excuses only a change during a run. |
| Given it to `posix_spawn` to open | The C library opens it unseen | The request is noted |
| Imported a Python module from its cache | Python only calls `stat` on the source | A cache's source counts as read |
| A tool that called `dlopen` | Libraries were noted only at the start | They are noted at the next `dlsym` or the like, and at exit |
| Listed a folder, or found it missing | Only libraries counted there | Its names are noted, and a file with bytes that came between runs is refused by name |

**Test.** tests/launching/test_hidden_uses.py.

**Cost.** With `--resume` only: a `readlink` at each open, and the names of each listed folder. A new file beside a Python tool is refused although the tool may not import it.

**What failed.** A run that was killed in its first 2 s had not noted that it was alive, so its own append was refused. It now notes that as it begins.
To hash a linked file and close it dropped the tool's own lock on it, so such a descriptor now stays open.
Times cannot stand for names, since a folder that is copied for each allocation has only new ones.

**Left.** See [what stays the user's word](../interfaces/files-on-resume.md#what-stays-the-users-word).
A model testing this fix found [further changes that were missed](resume-missed-indirect-uses.md), and [needless refusals](resume-refused-own-late-write.md).
