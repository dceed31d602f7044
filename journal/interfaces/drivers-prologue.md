# A driver's prologue

## The problem

A driver's *prologue* is what `main` does before it makes the driver. Every process that runs tasks does it again, at the first call or after a failure, and perhaps on another machine.
Models that tested the driver found eight ways in which it then went differently, each with status 0: the folder, a file that was not there, the variables, `argv[0]`, an argument's bytes, and the standard input in three forms.
Under `troth::run` such a difference at least holds for the whole job. A driver's `main` and its tasks disagreed within one run.

## Options

None was timed, since none is on a call's path. Only the last was built.

| Option | Verdict |
|---|---|
| Fork at the constructor | Exact on one host, and no help on a cluster, so the two would differ more often. The child would also share offsets, pipes, buffers and exit handlers with `main`. |
| Compare the processes' globals, or how many bytes each has read | Both guess. Addresses differ in every process, and so does the size of `/proc/cpuinfo`. |
| Start nodes in the driver's folder | It needs a shared file system, and `main` may have rewritten the file by the time of a restart. |
| Trace a rehearsal with `ptrace` | It sees every call, but runs the prologue once more, cannot repeat a pipe, and fails under a debugger. |
| Record the prologue's calls that take a path, and give each process the same outcomes | Chosen. It is one mechanism for this host and for a cluster. |

## How it works

A constructor that only drivers link notes the arguments, variables, folder and standard input before the program's own constructors run, and redirects `open`, `fopen`, `stat`, `access` and their kin.
The record goes to a node on this host by a descriptor, and to a cluster as an input. The same constructor reads it there.

**A wrong guess** was to capture everything at the driver's constructor. A node runs `main` from its start, so a prologue that enters a folder, extends a variable or permutes its arguments would then do so twice. Only Troth's own settings, and the folder of `troth link`, are taken at the constructor.

**Another wrong guess** was to repeat only what a prologue reads, and to soften its writes by appending. See [what that broke](../bugs/a-repeated-prologue-changed-files.md). The rule is now that a repeat changes nothing outside the job's own folder.

An input that cannot be sent is replaced by a full pipe, whose reader gets a signal before its read returns. The keeper's own tripwire would have come too late for a get, and a direct run has no keeper.

A count of threads is `main`'s alone. Carrying it would give each of 64 workers 64 threads under a batch script, and OpenBLAS caps it by each machine's cores, which changes bits.

## What it cannot see

The clock, random devices, child processes, the network, and calls that the C library makes for itself, as `glob` does. The manual states that a prologue must be deterministic, as a task must.
A file that is too large to send is known by its size and time, since a prologue may read one page of a terabyte.
