# `--resume` compares the files that a job has used

This watcher has [since been deleted](continuing.md). Its code and tests are at 6777516b.

A model reading the documents noted that a resumed job gave the old answer after a change to a file that is no input, or to what its own search for a library would find.

[An earlier watcher](resuming-by-name.md) had to prove that two jobs were the same, so each call that it missed was a wrong answer, and each doubt a silent start from the root.
This one leaves that to the name. It only refuses, by a fact: this job opened that file, and it has other bytes now. The refusal says how to go on all the same.

| Decision | Reason |
|---|---|
| Processes append notes beside the checkpoints, and `run` compares | A list in each checkpoint would grow with the files. The notes are synced before each checkpoint and each emitted file. |
| The keeper preloads the watcher into every process | It then sees scripts, tools and libraries' constructors. It names no library and no version of a symbol, so that any program can load it. |
| A host's processes share one file of notes, and one table of what is noted | A million runs of a tool would otherwise note and hash its files a million times |
| In a wholly static program, the functions that only make a system call are overwritten with a jump | `fopen` calls them by names that no linker option reaches |
| A file that the job writes, replaces or removes does not count | Logs and state files kept ordinary jobs from resuming |
| A file that was made during the run may be missing later | It may be the scratch file of a tool that is not seen |
| A missing file counts once it has bytes, unless the job made it or saw it come | Jobs wait for empty files and folders as a sign to go on, and ask whether their outputs exist |
| A change during a run passes, if the job had a descriptor that could write | Nothing shows who made it. Each checkpoint looks at such files, and `run` notes every 2 s that it is alive. A lease beyond that excused an edit just after a kill. |
| Over 64 MiB, or 256 MiB in all, `run` hashes a file in the background, up to 64 GiB | Hashing 1,000 files for their headers took 25 s at their opening. One with no hash must be untouched. |
| No lock, no heap, and buffers from `mmap` | The earlier watcher crashed small stacks and signal handlers |

The tests are tests/launching/test_used_files.py and test_static.py. Only a job with `--resume` pays: five to fifteen system calls at each call that takes a path, a note for each distinct path, and one more reading of its files.

## What stays the user's word

| What | Why |
|---|---|
| Files of a tool that is static, setuid, under ThreadSanitizer or not built on glibc, or that is started with `LD_PRELOAD` cleared; files that a raw system call opens | Only the kernel sees them. A seccomp listener stops setuid programs and lets signals interrupt `stat`, `ptrace` shuts out debuggers, and fanotify needs root. Each would harm correct jobs. |
| Files of any tool, if the keeper's folder has a space or colon in its path | `LD_PRELOAD` has no way to quote |
| An empty file or folder that has come | A job that waits for a sign makes the same calls as one whose answer depends on it, and to refuse the first would break programs that 0.3.0 ran |
| A new file in a listed folder that is `run`'s working folder, its log's or a temporary one | Python lists the folder that gets each allocation's Slurm log, and other jobs' results |
| A name in a listed folder, if it came or went during a run | It may be the work of a tool that is not watched |
| A file of which the job took only the size or time | `stat` is also how a program asks whether a log exists |
| An edit during a run, to a file that the job had opened for writing too; within 30 s of a SIGKILL, if it had opened it only to write; at any time, once it has written or touched it | The job's own write leaves the same file. Writes by `stdio` or through a mapping pass no function that can be replaced, inotify names no process, and a lease would hold up the job's own opens. |

`LD_AUDIT` was weighed in place of `LD_PRELOAD`, and not built: it makes the loader fix the room for thread-local variables before it knows the program's libraries.
