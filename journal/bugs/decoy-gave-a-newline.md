# A task that read the standard input saw a newline that nobody gave

- **Found by** a model testing the clients.
- **Showed as** that byte in whatever the task wrote before its job failed.
- **Cause.** The [decoy](../interfaces/standard-input.md) held one newline, so that a program which first asks for the size would go on to read, and leave a mark.
- **Fix.** For a file of up to 64 KiB, the decoy is a whole copy and stands where `main` had got to. For `/dev/null` it is empty. For a larger file, a pipe or a terminal it stands past its end, so a read gets nothing. A lease holds up any `open` of `/dev/stdin`, which counts as a read.
  A task's seek or `pread` ends up past its zeros, and `mmap` fails and counts as a read.
- **Test.** `DecoyTest` in tests/clients/test_open_input.py.
- **Cost.** A copy of up to 64 KiB in each domain.
- **What failed.** A Troth program that a task started copied its parent's decoy, and so failed that job. It now knows one by its name.
  Each node opened `main`'s copy of a large input's descriptor again, which counted as a read; `direct_input_test` showed it. A model testing the runtime found that a second `troth::run` made each replaced call call itself.
- **Left.** A child process that seeks in that decoy, maps it or calls `pread` sees zeros, and so does a wholly static program with the last two. The job fails.
  A child that [only asks for the size](decoy-gave-a-size.md) leaves no mark.

No object of the kernel's gives nothing, marks every read, and yet looks worth reading:

| Weighed | Why not |
|---|---|
| An empty file | A program that reads as many bytes as `fstat` gives makes no call, and answers for an empty input |
| An empty pipe | Its reader waits unseen, and one that polls decides that there is no input |
| A socket with a pending error | It marks a read, but `/dev/stdin` fails to open with no mark |
| A pipe with the real first bytes | It is no stand-in for a file, whose size and mapping fail with no mark, and a silent pipe has no first bytes |
| A terminal with a pending Ctrl-D | A program that tests `isatty` reads nothing |
