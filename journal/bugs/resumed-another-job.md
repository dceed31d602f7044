# A job under Slurm resumed from another job's checkpoint

[Resuming by name](../interfaces/resuming-by-name.md) has replaced the fingerprint and the watching of files below.

- **Found by:** a model testing the operator's tools.
- **How it showed:** A job of an array was done with its sibling's answer. A job with piped input took the checkpoint of one with
  none, and lost its own.
- **Cause:** The fingerprint had only `--env` and `TROTH_*`, though a job sees the whole environment. And it was made before a
  pipe had been read, under an id that the real job did not have.
- **Fix:** The fingerprint covers the user and every variable but those that describe the allocation or the login. One of Slurm's
  counts after all if the program's bytes or arguments name it (cli/job_fingerprint.cpp). Each run notes its latest job's id and
  standard input, and is adopted only by a job with that input, or by any if it never read one.
- **Test:** tests/launching/test_slurm.py, `ResumeTest`.
- **Cost:** A job whose environment differs in a variable that it does not use starts from its root. Checkpoints that earlier
  versions left are not adopted.
- **Tried:** Counting only the variables that a program names misses shared libraries and built names. Putting the input in the
  fingerprint needs a second cluster once a pipe has been read. Whether srun's pipe is empty yet is a race, so a pipe always
  counts as unread at first.
- **Tried:** A model testing the fix got a wrong answer through `WINDOW`, which was dropped even when the program named it. Such
  variables now count when named. It also found that counting the array's size kept one element, submitted anew, from resuming.

## A name that is nowhere in the program

- **Found by:** a model reviewing the fix.
- **How it showed:** Two jobs differed in a Slurm variable whose name the program built, or that a shared library read. The second was done with the first one's answer.
- **Cause:** Whether such a variable counted was guessed from the program's bytes.
- **Fix:** Troth's `getenv` leaves a file in the run's folder for each name, before it answers. A run is adopted only if every variable that it asked for has the same value, set or unset, and the adopter inherits the list. If a name could not be noted, every variable must match. The search of the bytes stays, for shells that a program starts and for programs built with earlier versions.
- **Test:** `test_a_variable_counts_once_it_is_read_however_its_name_was_made`.
- **Cost:** Three system calls on the shared folder, the first time that a place in the code asks for a name.
- **Weighed:** Resuming only in a requeued job would be surer, but a chain of jobs that each reach their time limit would then never end.
- **Tried:** The search also counted words such as `DISPLAY` and `HOST`, and pieces of short names. A model testing the operator's tools found those words in every program, so that no job resumed from another login. They now count only as `$NAME`.

## The allotment, `environ`, scripts and files

- **Found by:** a model reviewing the fix.
- **How it showed:** A job was done with another's answer when they differed in `SLURM_CPUS_PER_TASK`, in `WINDOW` read through `envp`, Python or `$((WINDOW))`, or in a file that it opened.
- **Cause:** Troth read the allotment's variables itself, so nobody's read counted. Only `$NAME` counted for a login's variable. Files were not looked at.
- **Fix:** Troth's own reads are not noted, and its code no longer spells those names. A login's variable counts if a string of the program ends in it, and `WINDOW`, `LINES`, `COLUMNS` and `ENVIRONMENT`
  always count unless their surroundings show that a terminal or Slurm set them. Troth replaces `open`, `fopen` and `opendir`, and notes each path with a hash of what it held. A script, or a command that
  the program runs, is taken to read every variable and file that it names. A run with a read that could not be noted is never adopted, and a note no longer needs a descriptor.
- **Test:** tests/launching/test_resume.py. Each case also resumes once the value is put back.
- **Cost:** Only with lasting checkpoints: each process reads a file of up to 16 MiB once more, and makes a link in the shared folder. A job starts afresh if it lists a folder that has changed,
  reads a file that it also appends to, or reads `TMPDIR` and that has changed. So does one built with an earlier version, if its allotment differs; such a program notes no files.
- **Tried:** A model testing this found that a scratch file from `mkstemp` or `rename` kept a job from ever resuming. A file that changed after the program began may now be missing.
  It also got a wrong answer from a script that named a folder and a file apart, so each word is now sought in each folder that is named.
  That took a word of a comment for a growing log, and the job never resumed. So comments are skipped, and so is a variable's value if the script only redirects to it.
- **Weighed:** A seccomp listener would see every process's opens, but needs Linux 5.5 and stops setuid programs. To resume a job that runs other programs only when it is requeued would be sure, but
  a chain of such jobs that each reach their time limit would never end.

## Resuming only where it is sure

- **Found by:** a model reviewing the fix.
- **How it showed:** A job was done with another's answer when they differed in a file that a second program opened, that the job only gave to `stat`, or that a program of an earlier version read.
- **Cause:** The rule was to resume unless a difference had been seen, so each way of reading that nobody had thought of gave a wrong answer.
- **Fix:** A job resumes only if it is the same by name, or if the earlier one was watched throughout. The guesses at what scripts and commands read are gone, with the linker's wrappers for `exec`.
  - By name means the same `--id`, which `troth run` now takes.
  - A program counts as watched only if its own file has this runtime. Before any library's constructor, it sends the C library's other calls about files, programs and sockets through Troth.
    One that asks about a path is noted. Any other marks the run as unwatched, as does `syscall` with a number that is not known to be harmless. No other job's calls are touched.
- **Test:** tests/launching/test_resume.py, and `test_a_script_resumes_by_its_id_when_its_job_is_requeued` in test_slurm.py. Three tests of the guesses went, since no script now resumes without a name.
  The held test programs used `stat` to see their release, which now counts as a read. They ask the kernel directly instead.
- **Cost:** A job that is not watched needs `--id` to resume, even when it is requeued. So does one that gave `stat` a file which has since been written again.
  In a job with lasting checkpoints, each `stat` outside its own folder takes six more system calls, and the first of a path makes a link.
- **Tried:** At first the same step of a requeued job counted as the same by name. A model reviewing that got one case's answer for the next, from a batch script that takes a case from a queue
  each time it starts (`test_a_requeued_job_may_be_another`). Only the user knows whether a requeued script does the same work.
- **Weighed:** Defining `stat`, `access` and `glob` in every program would capture libraries' own globals, as `wait` once did.
  A seccomp listener would see everything, but stops setuid programs, lets signals interrupt `stat`, and needs Linux 5.5.
- **Tried:** A file that seemed newer than the program passed for a scratch file, and could be missing. A model testing histories got a wrong answer from that on a node whose clock was 5 s slow.
  A path is now the job's own only if that process made it, by `open`, `mkdir`, `mkstemp` or `rename`. Its time counts only for a job that is the same by name (`test_a_file_that_only_seems_to_be_the_jobs_own_counts`).
- **Tried:** A model reviewing the fix found that a job which asked whether its log existed never resumed. When `run` ends in good order, a path that the job both looked at and changed is now noted as it was left.
  It also read a file unseen through `link` and `rename`, which are now watched.
  Troth's own OpenSSL looked at each node's `openssl.cnf`, whose time differs between nodes, so that is no longer noted.
- **Left:** Code that enters the kernel by its own instruction. Its two bytes occur by chance in every program, so a search cannot find it.
  Also a name of the allocation's that is built and then sought in `environ`, and a file that differs only on a later node.

## A job's own changes, and another's

- **Found by:** a model reviewing the fix.
- **How it showed:** A job was done with another's answer if a file that it had checked, and then appended to or removed, was replaced while it ran. So it was if they differed in a folder's time,
  an opened file's time, or the size of a file opened to append. And a job began again if it rotated a log, if one process removed what another had written, or after `SIGKILL` if it had checked its output's path.
- **Cause:** Whatever was at a changed path when `run` ended was taken for the job's doing, and after `SIGKILL` nothing was. `rename` counted as reading the file. Calls on descriptors were not watched.
- **Fix:** The program notes how it leaves each path that it has asked about, as it closes, renames or removes it, and checks before each change that nobody else has made one (launch/own_changes.hpp).
  Only a file that is still open is settled when `run` ends, and only if it is the same inode. A rename counts as a look, unless the job also opened those contents. That the job made a path is noted for all of its processes.
  `fstat`, and `lseek` or `ftell` in a file that is only written, are looks. A folder's time counts, unless the call came from `std::filesystem::status`, which gives no time or size away.
- **Test:** tests/launching/test_resume_changes.py. Its cases also found that a file which the job had found missing, and then made by a rename, could be edited unseen.
- **Cost:** Only with lasting checkpoints. A file that the job makes takes one more note, and each open to write takes two system calls more. If the job has asked about that path, an open and a close take about twenty, half of them in the shared folder.
  A job needs `--id` if it gives `stat` a folder that then changes, other than by files that the same process opens there. So it does if it gives `fstat` a file that is written anew for each run.
- **Weighed:** To count every folder's time would stop any job that calls `create_directories` for a folder that it shares. To flush a stream before `fclose`, so as to see its last size, would hide a full disk from the program.
- **Left:** the C library's own writes cannot be seen, so nothing tells the job's from another's while it has the file open. An orderly end takes them for the job's, since a kept log would otherwise never resume.
  After `SIGKILL` anyone may have written since, so the job needs `--id`.

## A race, small stacks and wrapped calls

- **Found by:** a model reviewing the fix above.
- **How it showed:** If threads raced to make checked files, about one file in two thousand kept the job from resuming. A thread with 16 KiB of stack, or a signal handler with 8, crashed as it opened a file to write.
  And a job was done with another's answer if they differed in a size that it got from `lstat` through a library that wraps it, or from `stat` under AddressSanitizer or ThreadSanitizer.
- **Cause:** A thread's change could begin between another's look at the holders and its look at the note, and then passed for a stranger's. A writer that lost four races left an old version in the note.
  Each path took 4 KiB of the stack, and an open needed seven. A wrapper calls from one place, which had been probed only as giving no size. A sanitizer finds the C library's functions before Troth watches them.
- **Fix:** The holders and the note are read twice. A writer tries until the note is right or a later write has made it another's turn. Paths are in a static pool (launch/path_buffer.hpp), and notes are named without fmt, which took over 4 KiB more.
  `stat` and `lstat` are probed directly too, and a job is not watched if such a probe goes unseen.
- **Test:** in tests/launching/test_resume_changes.py, `test_threads_may_race_to_make_checked_files`, `test_a_small_stack_is_enough_to_write_a_file`, `test_a_size_counts_though_a_library_wraps_the_call`
  and `test_a_job_whose_looks_are_hidden_is_not_watched`. Without its fix, the first fails only in some runs.
- **Cost:** A job under those sanitizers needs `--id` to resume.
- **Weighed:** To hold the path before checking it would let two threads excuse each other, and miss a stranger's change. A lock would not serve signal handlers or other processes.
- **Left:** The fix above made some ordinary jobs need `--id`, since they change a checked path in ways that Troth does not follow: `chmod`, `mmap`, `dup2`, `creat`, `mkstemps`, a write after a rename or after a child's `close`, or over 256 open files.
  So do those that give `stat` a folder which then changes, as a hand-written `mkdir -p` does, and one that read an SQLite database. They start from their root, and `run` says why.
