# `wc -c` in a task counted 0 bytes of the standard input

- **Found by** a model testing the runtime.
- **Showed as** that count with exit status 0, for a pipe or a file over 64 KiB.
- **Cause.** The [decoy](decoy-gave-a-newline.md) had a size of 1. `wc` trusted that, and so left no mark.
- **Fix.** Its size is one page, which files in /sys claim too, so `wc` reads and the job fails by name. A seek that leaves it at another place counts as a read.
- **Test.** `test_a_tasks_child_that_measures_the_input_gets_no_wrong_number`. The earlier open test never started `wc`.
- **Cost.** A child that seeks, and so fails its job, can see 4,096 zeros in place of one.
- **Left.** A tool that trusts any size, such as `cmp -s` or `stat`, or that seeks to the end and back. These were weighed for it, and not built:

| Way | Why not |
|---|---|
| Count `fstat` as a read | Python and the shells call it on whatever they inherit |
| A sparse file of the true size, at the true place | Every plain read then gets zeros that nobody gave, and a pipe has no true size |
| The real file | A read by `pread` or a mapping leaves no mark that is this job's alone |
| Something other than a regular file | See [the earlier table](decoy-gave-a-newline.md) |
