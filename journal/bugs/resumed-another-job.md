# A job under Slurm resumed from another job's checkpoint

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
- **Left:** Nothing sees a script on the disk that reads a variable of the allocation, or any file that a task opens by its path.
