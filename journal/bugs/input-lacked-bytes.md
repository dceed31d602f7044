# `standard_input()` lacked the bytes that another reader had taken

It was a stated condition, until a model ruling on the admitted bugs showed eight wrong sums with status 0. `main` read one line with Fortran's `read`, or with an `ifstream` on `/dev/stdin` that it closed. A direct run and a cluster even differed.

**Cause.** The descriptor's place was taken for the reader's. Only the buffers of `stdin` and `std::cin` can be seen.

| Option | Verdict |
|---|---|
| Compare the place with what those streams fetched | A pipe has no place, and a second opening of a file moves none |
| Pass a pipe through a counting relay | It reads ahead itself, so a job that never asks would use up a shell loop's input |
| A file's time of access, or inotify | Another process's read looks the same |
| See the calls | Chosen. Troth defines `read` and `fclose`, as it does `lseek`. |

**Fix.** Before `run`, a `read` of more than one byte of the input by anything but `std::cin`, or the closing of another stream that has read it, makes `standard_input()` an error that says so. The true rest cannot be known. Only programs that link `standard_input` are watched.

**Test.** `test_a_reader_that_may_have_read_ahead_leaves_no_rest`. **Cost.** A `main` that reads a header with `read` must use `fread`. In a watched `main`, each `read` takes two `fstat`s more.
**Left.** `readv`, `recv` and a fortified `read` are not seen. No buffered reader that we know uses them.
