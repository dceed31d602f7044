# `troth trace --out /dev/null`, as root, replaced the device

- **Found by** a model testing the clients, on a device node of its own.
- **Cause.** The draft was renamed over whatever had that name.
- **Fix.** A device or a pipe that `--out` names is written to, and a link to a file is followed. The default name is still replaced, since another account may have put a link there.
- **Elsewhere.** Every other `--out` is a folder, and a device there is refused. `--token-file` is written only if it is missing, and `troth credentials` takes only a folder.
- **Test.** tests/debugging/test_debugging.py, `test_a_pipe_or_a_link_is_written_to_and_stays`.
- **Cost.** For a device or a pipe, the trace is built in `TMPDIR`.

A model's review found that following a link made `--out /dev/stdout >> log` replace the log. The command's own output is now appended to, whatever it is.
