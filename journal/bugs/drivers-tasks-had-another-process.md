# A driver's tasks had another folder, name, input or settings than its `main`

- **Found by** three models that tested drivers, in C++ and Fortran.
- **How it showed.** With status 0 and no message, a task gave 6 where `main` had 42. A `chdir` before the first call did it, as did a settings file or a namelist on the standard input that was read before the driver was made. On a cluster, so did a start through a symbolic link, and an argument in Latin-1. `standard_input()` gave no bytes.
- **Cause.** The other process was started at the first call, from the driver as it was by then, with `/dev/null` for an input. `troth link` added the arguments after the checks of `troth submit`. Nodes of a cluster start in an empty folder.
- **Fix.** The driver records what its prologue was given, and each process that runs tasks is given the same or fails by name. See [the design](../interfaces/drivers-prologue.md).
- **Test.** `driver_process_Prologue`, `driver_process_Languages`.
- **Cost.** Each job has one more input, with up to 32 MiB of files. A standard input that is a file is stored and audited as for `troth submit`, even if only `main` reads it. Tasks of a direct run no longer have `main`'s count of threads. No call's path changed.
