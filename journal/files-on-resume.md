# `--resume` compares the files that a job has used

A model reading the documents noted that a resumed job gave the old answer after a change to a file that is no input, or to what its own search for a library would find.

[An earlier watcher](resuming-by-name.md) had to prove that two jobs were the same, so each call that it missed was a wrong answer, and each doubt a silent start from the root.
This one leaves that to the name. It only refuses, by a fact: this job opened that file, and it has other bytes now. The refusal says how to go on all the same.

| Decision | Reason |
|---|---|
| Nodes append notes beside the checkpoints, and `run` compares | A list in each checkpoint would grow with the files. The notes are synced before each checkpoint and each emitted file. |
| Only files older than the run count | A younger one may be a child's scratch file, and children are not seen |
| A file that the job writes, replaces or removes does not count | Logs and state files kept ordinary jobs from resuming |
| Absence counts only for names such as `x.so` | Jobs wait for files to come, and ask whether their outputs exist |
| A change during a run passes, if the job had a child or a descriptor that could write | Nothing shows who made it. At first any `O_RDWR` excused a file for good, which hid Fortran's and SQLite's, and a child's change was refused. |
| Over 64 MiB, or 256 MiB in all, size and time stand for the bytes | Hashing 1,000 files for their headers took 25 s. The time of change cannot count, since `cp -p` moves it. |
| No lock, no heap, and buffers from `mmap` | The earlier watcher crashed small stacks and signal handlers |

The tests are in tests/launching/test_used_files.py. Only a job with `--resume` pays: about five system calls at each `open`, and each domain reads up to 256 MiB of its files once more.

## What stays the user's word

Files that another program opens for the job, all files of a wholly static program, those that a library closes before `main`, and a file that the job found missing. Only the kernel sees the first two.
A seccomp listener stops setuid programs and lets signals interrupt `stat`, `ptrace` shuts out debuggers, and fanotify needs root. Each would harm correct jobs.
