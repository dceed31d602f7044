# The standard input's stand-in is of the input's own kind

## The problem

[Nobody reads the standard input during a job](standard-input.md), and a decoy notices whoever does. Up to 6777516b the decoy was always a file in memory:
a copy of a small input, and otherwise a page of zeros, standing past its end. It tried to show no made-up byte, and so it showed a made-up size and place.
[Four](../bugs/decoy-gave-a-newline.md) [rounds](../bugs/decoy-gave-a-size.md) [of](../bugs/asking-the-place-failed-the-job.md) [fixes](../bugs/seek-in-a-small-input.md) left two wrong answers with exit status 0:

- `cmp -s - same` in a task trusted the size of 4,096, read nothing, and said that equal inputs differ.
- Tasks shared their place in a small input's copy, and a seek was allowed there. Two that each measured what was left of 10 bytes gave 10 on one machine and 20 on two.

## Options

| Option | Outcome |
|---|---|
| `/dev/null`, or a descriptor that fails | `while (std::cin >> n)` answers for an empty input, in silence |
| Refuse every job that leaves input unread | Troth must wait for the end of a pipe, which under `srun` or `ssh` may never come |
| Another patch for each tool | Tried four times. Each replaced call covered the program and not its children. |
| A hollow file of the true size and place for a file or `/dev/null`, and a pipe with one byte for the rest | Chosen. A read, a mapping or a moved place is a mark, and fails the job. What leaves no mark is true. |

The lease, the copy of 64 KiB and the replaced `pread`, `mmap`, `ftell` and `fgetpos` went, about 140 lines in all.

The earlier notes rejected both halves, and that was the wrong guess. They weighed each as a stand-in for *every* input: a pipe fails `mmap` with no mark, but so does the real pipe.
And they ranked a byte that a doomed job sees above a size that a finished job believes.

What depends on when a pipe's writer runs is no fact of the input, and no deterministic task can use it: the stand-in is always ready, and `FIONREAD` gives 1.
Nor is it a terminal or a socket.

## What failed

The first hollow file was one hole. `cp /dev/stdin copy` asks with `SEEK_DATA` where there is anything to read, found nothing, and made a file of zeros with no mark.
The first and last byte are now written, so a tool that skips holes must read.

## What it costs

- A task's seek in a small file now fails the job, as it did for a large one. So may a second `tellg`, since the C library then reads a block.
- A file larger than `ulimit -f` is refused by name, since the stand-in cannot have its size.

## The condition: a byte that a task sees before its read fails the job

A task that reads gets zeros or a newline, and runs on until its machine looks at the mark. It may print those bytes, or write them to a file of its own.
No result, checkpoint or emitted file has them, since each machine looks before it contributes to any.

This cannot be mended without a worse fault. A read of the stand-in can return bytes, the end or an error, or can block.
The end and an error are made-up facts too, and programs take both for an empty input. To block needs an empty pipe, whose reader leaves no mark, and which is no stand-in for a file.
The real bytes of a pipe may not exist yet, and to fetch them takes input from a job that never asks. To stop the reader inside its call needs ptrace or seccomp, which sites forbid and which break setuid tools.
Until the call is made, nothing tells this task from a sound one.
