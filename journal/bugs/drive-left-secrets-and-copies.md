# `troth drive` left secrets and copies, and ranks elsewhere ignored it

- **Found by** models that tested security, drivers and MPI.
- **How it showed.** With `--dir`, the caller's variables stayed in two files. Without it, both copies of each emitted file stayed in `TMPDIR` for good. A rank that Open MPI started on another host ran its tasks there, in silence.
- **Cause.** `drive` stopped its cluster without the last steps of `troth run`. It did not know whether a file had been delivered, since `troth link` does that. Over ssh, Open MPI passes on only its own variables.
- **Fix.** Each link leaves `drive` a note. `drive` writes what no link has delivered, waits for the variables to go with the code of `run`, and marks delivered copies. It also sets Troth's variables under names that Open MPI forwards, and says so if no job was made.
- **Test.** `driver_process_Drive`.
- **Cost.** With `--dir`, `drive` ends as much later as `run` does.
