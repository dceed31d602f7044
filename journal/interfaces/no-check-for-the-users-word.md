# Why no check can replace the user's word

[Some variables and switches](../bugs/variables-on-the-users-word.md) are taken on trust. Each row has a right program and a wrong one. They make the same calls of Troth and of the system, and differ only in what they compute in between.

| Word | Right | Wrong |
|---|---|---|
| `TMPDIR`, a list of GPUs, `--keeper-env`, `TROTH_KEEPER_ENV` | Reads the variable, opens what it names, and returns 7 | Does the same, and returns the value's length, which is 7 on this machine |
| `TROTH_ANY_PROCESSOR` | Chooses between two kernels that sum integers | Chooses between two that sum doubles |
| `any_worker` | Fills a `thread_local` array before an await, and again after | Fills it before, and reads it after |

So a check of what they do refuses both or neither, and the first is the program that the switch is for. To tell them apart from their code is to decide whether an output depends on an input, which is undecidable.
A second run on another machine could show the difference, but only by running every task twice with no fault.

The switches are off unless the user turns them on. `TMPDIR` and the lists could be left unset by default, but a job would then use a folder or a device that its site has given to another.
Nor would that close the gap, since a task can as well read the host's name. `--env TMPDIR=...` makes it the same everywhere.
