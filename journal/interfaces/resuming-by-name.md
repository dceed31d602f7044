# Resuming by name

## The problem

A Slurm job resumed from an earlier allocation's checkpoint if Troth judged it to be the same job. It judged by watching the C library's calls, and six rounds of fixes
([bugs/resumed-another-job.md](../bugs/resumed-another-job.md)) each left a way to get the old answer for a changed model. At 4e8ca06 there were five: a folder with `troth-run-` in its name,
a 17 MiB file of equal size and time, a global in a library with no build id, a raw system call, and a file overwritten while it was open. `run --id`, added so that scripts could resume,
gave a sixth outside Slurm: with `--dir`, a second run with that id printed the first one's answer.

## Options

| Option | Result |
|---|---|
| Watch more | Each round closed the cases found and opened others. It also crashed small stacks, and kept ordinary jobs from resuming. The code is at 4e8ca06. |
| Resume only a requeued job | Tried earlier: a batch script that takes a case from a queue got the last case's answer. A chain of jobs would never end. |
| A name from the user, and compare all that is declared | Chosen. A file that is not declared is the user's word, even where a change used to be caught. |

## Decisions within it

- **A mismatch is refused.** To start from the root would be safe too, but a stray variable would then cost days of work without anyone noticing, and the job's end would delete the checkpoint.
- **No name is refused** where `--checkpoint-dir` would have lasted, so that an old script fails at its first run and not at its first preemption. A shared `--disk` only gets a remark, since diskless nodes need one whether or not they resume.
- **The standard input is read whole, first.** Before, a pipe was read only if the program wanted it, so a run had three kinds of input and a wait of 5 s to tell two of them apart. The cost is that a terminal must be ended or redirected.
- **The nodes compare the libraries.** Asking the loader from the command would miss what a script starts, and what `main` opens. A difference in the processor alone still starts from the root, since an unattended job cannot choose its nodes.
- **A library that a task opened** is compared with the file now at its path, since the resumed job may hold what it computed and never open it again. Opening it again to compare would run its constructors.
  Hashing the file at each checkpoint would miss one that was replaced after it was opened. Only resumed jobs do this: within one cluster, a machine may have a copy that it never uses.
- **The note holds a hash for each part**, so that a refusal can name the part and cannot show a value.

## A wrong guess

The first test of a changed plugin passed before anything compared plugins. Its argument named a file in the current folder, which made that file an input.
