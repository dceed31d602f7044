# An emitted file replaced the file that a driver's argument named

- **Found by** a model that tested drivers.
- **How it showed.** On a cluster, `./solver field.txt` lost `field.txt` to a file of that name, with status 0. A direct run spared it.
- **Cause.** Only inputs were spared, and a driver's arguments name none, since its files are not sent.
- **Fix.** A submission lists such files by path, beside its inputs.
- **Test.** `driver_process_Prologue`.
- **Cost.** None. They are not read, so one that has been moved since is not recognised.
