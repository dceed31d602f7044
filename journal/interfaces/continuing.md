# Old work goes on only after a requeue, or with `--continue`

## The problem

At 6777516b one command, `troth run --resume NAME`, meant both "ask anew" and "go on". [A watcher of files](files-on-resume.md) guessed which was safe.
It was the [second such watcher](resuming-by-name.md), and had been mended three times. The known issues still had five rows of old answers from it, and three of needless refusals.
Models testing it then found four more old answers: with a node's clock five minutes ahead of its file server's, after an edit through `mmap` in memory or on a disk, and with `PYTHONPYCACHEPREFIX` set.

## Options

The kernel's three ways were tried on Linux 7.3 without privilege, against six changes that alter a job's answer and two that do not.

| Option | Needs | The six changes | Harm to ordinary jobs |
|---|---|---|---|
| Mend the preloaded watcher again | glibc, and `LD_PRELOAD` left alone | Never sees a static tool or a raw system call | Refuses SQLite's own writes, a `.pyc` that was made again, and an editor's swap file |
| Deny what is not declared, with Landlock | Linux 5.13, with it turned on | Misses two, since it does not cover `stat` or `access` | A denied file gives another answer than a direct run, and Troth is not told |
| Hide it, with user and mount namespaces | That the site allows them | Misses none | The same, in six of the eight cases |
| Record paths with seccomp | Linux 5.5 | Refuses all six | Refuses both harmless changes. A `stat` takes 11 µs and not 1. Under a timer, 639 of 100,000 failed with `EINTR`. Setuid tools stop working. |
| **No watcher, and no silent continuation** | Nothing | Refuses a new command, whatever has changed | One word to go on by hand |

Troth runs on Linux 4.18, and sites turn namespaces off. There each of the kernel's ways would have to refuse `--resume` or miss in silence.
The watcher's code is at 6777516b: `file_calls`, `file_notebook`, `file_watch`, `tree_walks` and `preloaded/` in src/runtime/guest, and src/cli/launch/used_files.cpp.

## The rule

No command that may be a new question is answered from old work. Work is a checkpoint, a message or an emitted file.
It goes on with `--continue`, or when Slurm has requeued the job that left it. Any other command is refused, and the work stays.

| Decision | Reason |
|---|---|
| A refusal, and no start from the root | The job's end would delete days of work for a forgotten word |
| `--continue` is harmless with nothing to continue | One script then serves every job of a chain |
| A requeue has the same cluster and job id, and another count of restarts, which is not 0 | A second command in one allocation has the same count. A site's ids start again, and two clusters may share a folder. The count need not be greater, since `sbatch` may hand the submitting job's variables to the new one. |
| Every run with work must be of the requeued job | The trial asked only that one was. A job that had begun beside another's lingering lock would then, once requeued, have been offered the other's checkpoint. |
| Another command's run with no work is not read again | A killed command's keepers may commit just after the look |
| A note of 6777516b or earlier names no Slurm job | So no command counts as its requeue. Its work stays. |

## The condition

*A file that is no input does not change during a job's life,* which includes its requeues, its holds and each `--continue`. No software can tell a breach of it from a sound case:

- **The same calls may or may not bear on the answer.** `python3 tool.py` lists the tool's folder, and so does `ls | wc -l`. The next allocation's log appears there, and only the second answer changes.
  A watcher must refuse ordinary Python or miss the change. Likewise a job that waits for a file as a sign, and one that reports whether it exists.
- **The same change may or may not be the job's own.** A log or a database that the job updates looks like a model that its user has edited.
- **The question is not `--resume`'s.** `troth hold`, an edit and `troth resume` gave the old answer at 6777516b, watcher and all. So does an edit between two tasks of a job with no fault, run directly:
  one has read the old bytes and the other the new. Such a task is not deterministic, and no single answer is the right one.

What can be told is whether the user has asked again, and the rule settles that. `--input` makes a file part of the question, and it is then compared by its hash.

## What it gains and costs

- All nine ways to an old answer for a new command are closed, with the three needless refusals. The product loses 2,074 lines, and its tests 643.
- Nothing is preloaded into a job's processes. A call that takes a path no longer costs five to fifteen system calls more.
- A command that is typed or submitted again needs one more word.
- The watcher caught many edits before a requeue, and now nothing does. That includes a script that rewrites a file between two runs under one name.
  A library that a task first opened after the last checkpoint is [compared if a file was emitted from it](../bugs/emitted-with-another-library.md).

## A wrong guess

We thought that a watcher which only refuses, by a fact, could do no harm where it missed. But users then trust it, and each refusal that would stop an ordinary job needs an exception. Three of the five rows were such exceptions.
