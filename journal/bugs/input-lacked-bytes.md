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
**A wrong guess** was that `std::cin`'s reads could be told by their return address. A model testing the fix read through a `stdio_filebuf`, which shares it, and through a fortified `read`. `std::cin` now gets a buffer that says when it reads.

**Left.** `readv` and `recv` are not seen. A `main` that opens the input's own file by name is refused too, since that looks like `/dev/stdin`.
