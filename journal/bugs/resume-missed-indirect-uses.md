# `--resume` gave the old answer for what a job had listed, missed or started

**Found by** a model testing [the earlier fix](resume-missed-links-and-listings.md). Each showed as exit status 0 after a change between two runs.

| The change | Cause | Fix |
|---|---|---|
| A new file named `troth-*` in a listed folder | Troth's own folders were skipped by their prefix | Only folders are skipped |
| A listed name had gone | Only new names were compared | It is refused, unless the job knows of it or its folder last changed during a run. `rmdir` is noted. |
| A folder that was filled during the run was moved or linked in | Only its files' times were asked | A move shows in the folder's own times |
| A folder came after `cd` or `realpath` had failed | Those noted no absence | They do |
| A link behind the job's own link led elsewhere | The target of `symlink` was not noted | Where it led is noted |
| A file came that the job had missed or would list through its own link | Those notes had one path, which went with the job | They have the real path too, and follow a link that leads nowhere |
| The same, after `cd` to a link that now leads elsewhere | Only reads were compared there | Listings and missing files are too |
| A `#!` interpreter was rebuilt | The kernel opens it | The line is read, and the interpreter counts as a tool |
| `execvp` or `posix_spawn` would find another tool | The C library makes those calls itself | The watcher repeats the search |
| A file came where `glob`, `nftw`, `fts` or `scandirat` had looked | The same | It follows a pattern level by level, and notes each folder that a walk reports |

**Test.** tests/launching/test_indirect_uses.py.

**Cost.** With `--resume` only: about seven more system calls for each missing file or changed name, and one more reading of a pattern's folders. A resume is now refused if a name that the job does not need has left a listed folder, or if the shell of its script has been upgraded.

**What failed.** To note the absence of a link's target at `symlink` or `readlink` would refuse each job whose static tool writes through such a link. It is noted only when a call fails.
A job that had listed /proc, as `ps` does, was already refused for each new process. Such listings are no longer compared.
A model testing this fix found that `rmdir` then excused whatever came below that name. It now excuses only the name's absence, as `mkfifo` does.
It also found that a listed library could go unseen, and that jobs were refused for listing their own checkpoints or Java's files in `/tmp/hsperfdata_*`. Those are mended too; the last was checked only with that model's script.

**Left.** Each row has an open test of its first case, in tests/open/test_tools.py.

| Old answer | Why |
|---|---|
| What `execlp` finds, a static tool that `execl`, `execle` or `fexecve` starts, `wordexp`, and braces or `~` in a pattern | The `execl` family takes any number of arguments, so the watcher's way of passing a call on does not serve. The others were not tried. |
| A new folder named `troth-*` in a listed folder | A Slurm job's own is `troth-JOB`, so no pattern tells it from the user's |
| A link below the job's own link to a folder leads elsewhere, as in `ln -s DATA all; cat all/current/seed`; a listed folder was swapped for one that was filled during a run | Only the given path and the real one are noted, and a folder's identity is not. No fix was tried. |
| A file has gone that the job only saw to exist, as a match of `*/x`; a folder or link has gone that it listed or entered; a tool earlier in `PATH` was made executable | Presence and modes are not noted, and a folder that has gone may have been the allocation's own. No fix was tried. |
