# Another account could turn a keeper against its own files

- **Found by** a model testing the guards, as a second account that could write only to `--out`.
- **How it showed.** A link named `.troth-LIFE` had the keeper erase its folder of results. A pipe named as the list hung the job. A false mark failed `wait`, and its file's name cleared the terminal. Under Slurm, a folder in a node's `TMPDIR` sent two tasks to different meetings.
- **Cause.** Those names could be foreseen, and were used by path, with no look at their type or owner.
- **Fix.** `GuardedFolder` holds a folder open, follows no stranger's link on the way, and judges an entry by its descriptor. The drafts and the list have random names, and are found by reading the folder. Nothing is deleted there but files named as drafts, since a neighbour can give any name to one of the keeper's own folders. Slurm's meeting empties only a folder that has its mark.
- **The same mistake elsewhere.** A command's draft was opened again through links, and removed as a tree. A step's copy of its output followed a link. `submit`, `run`, `drive` and `result` now refuse a stranger's link on the way to `--out`.
- **Terminals.** Every remark, `why`, `doctor`, the keeper's log and a direct run's errors show control characters as `\x1b`. A result and what tasks print stay as they are.
- **Test.** `fences_neighbours`.
- **Cost.** A colleague's link in a shared folder can no longer be the way to `--out`. Each try reads the folder's names twice.
- **Left.** A command that runs as the user checks the way to `--out` once, and then goes by path. A lease may leave an empty `gone-N` in a folder that has taken the meeting's place.
