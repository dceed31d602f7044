# Ctrl-C left hidden drafts for good

- **Found by** a model testing the clients.
- **Showed as** `.draft-*` files in `--out`, as large as what had been fetched, after SIGINT or SIGTERM ended `troth result` or `troth trace`. `submit --stdin` left its input in `TMPDIR` in the same way, and a hang-up did so to `run` as it fetched.
- **Cause.** Only destructors removed drafts, and these commands died of the signal.
- **Fix.** A command lists its drafts. On SIGINT, SIGTERM or SIGHUP a thread removes them, and the command then dies of the signal as before. Checking a flag instead would have left it deaf while it waits for a pipe or a silent keeper.
- **Test.** tests/launching/test_drafts.py.
- **Cost.** A thread in each such command, and about 1 kB for each file of a result while it is fetched.
- **Left.** `kill -9` still leaves drafts.
