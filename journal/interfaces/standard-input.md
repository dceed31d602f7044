# The standard input is `main`'s, and then a future

## The problem

Each node has its own place in the standard input, so tasks that read it in turn can each get the same part. Up to 4e8ca06 the root, one
coroutine or a thread of `main`'s was allowed to read, and the runtime worked out who had: from the `FILE`'s pointers, a stream tied to `std::cin`,
and the kernel's counts of each thread's CPU time and bytes. [Four rounds of fixes](../bugs/standard-input-outside-root.md) left five open tests:
one wrong answer, and four correct programs refused. Each fix for one side opened the other.

## The rule

Nobody reads after `troth::run` has begun, so nobody need ask who did. `run` empties the streams' buffers, and puts a decoy under descriptor 0 and its copies.
Each domain looks at the decoy before it contributes to a checkpoint or to the result, and twice a second. `standard_input()` is an ordinary task that reads a checked input.

## Options for noticing a read

Only the last was built. The others were set aside by reasoning, so there are no figures for them.

| Option | Why not |
|---|---|
| Close the descriptor, or make it write-only | A read fails, the program takes that for the end, and the answer is wrong |
| Compare the real input's place and buffers | A pipe has no place. `/dev/stdin` opens a file afresh. A shell's loop moves the place under a job that never read. |
| A pipe with one byte, as the keeper has for an input that was not sent | `pread` and `mmap` fail on it and leave no mark, and its size is 0 |
| A file in memory, and its time of access | Chosen. Every way to read sets it, in any process, and one `fstat` shows it. |

The place is still compared for an input that was sent, where the description is the domain's own. That catches a process which `main` started before the decoy came.

## Decisions

- **An empty input is no exception.** A read of `/dev/null` is harmless, but a program would then pass its tests and fail on its first real input.
  The price is that a child which reads what it inherits, as `ssh` does, needs `</dev/null`.
- **A second stream on the input must be closed.** The buffer of a `std::ifstream` cannot be found from its descriptor, so a read from it would leave no mark.
  The C library lists its `FILE`s, and libstdc++ keeps one for each stream, so the stream itself is found exactly. This also refuses a stream that no task would have used.
- **A domain that finds a read stops, and does not exit.** Its peers would report a lost link, and the job would be tried again.
- **How much `main` has read is part of the machines' identity,** which is already compared between machines and attempts.

## A wrong guess

It seemed enough to put the advice in place of a job's error where the job fails. A task that read the decoy on one machine threw "no number", and the root failed with that on
another, before the first had looked. The advice now replaces the message where the exception leaves the task. A crash or an `exit` is treated likewise.

## Cost

The runtime is no shorter: the guessing went, and the future, the decoy and the emptying of buffers came. Workers no longer test a hook at each step.
A direct run of one node now has the listening thread too, so that a task which loops on the decoy is stopped.

## Every case in 0.4.0

| If | Then |
|---|---|
| A task, thread or child reads it in another way, or seeks in it | **The job fails,** even if the input is empty. Start a child such as `ssh` with `</dev/null`. |
| `main` has read a different amount on one machine | That machine is refused. |
| `main` has read wide characters, or both `stdin` and `std::cin` after `sync_with_stdio(false)` | `standard_input()` is an error. |
| A stream of your own on `/dev/stdin` is open at `run` | The job fails. |
| Another stream or language has read ahead | Those bytes are missing. So is what a detached process reads, or a copy of a terminal's descriptor. |
| In a direct run on a pipe or terminal, `main` has a child that it has not waited for | `standard_input()` is an error. |
| `main` reads after `run` has returned 0 | It goes on from where it was, unless tasks have asked for a pipe or terminal. |
