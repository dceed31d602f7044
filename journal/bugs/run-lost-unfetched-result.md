# `run --hosts` deleted a result that it could not fetch

- **Found by:** a model testing the operator's tools.
- **How it showed:** With the client's TMPDIR full, it exited with 1 and no host had a copy.
- **Cause:** A host's lease removed everything that it had not been told to spare. Under Slurm, so did a task that missed the
  closing note.
- **Fix:** A lease spares every result until it is told which are the copies, and keeps all if it cannot read its folder. `run`
  prints the `troth result` commands.
- **Test:** tests/launching/test_ssh.py, `test_run_keeps_a_result_that_it_cannot_fetch`.
- **Cost:** Nothing.
