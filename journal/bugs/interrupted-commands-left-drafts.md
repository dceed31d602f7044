# Ctrl-C left hidden drafts for good

- **Found by** a model testing the clients.
- **Showed as** `.draft-*` files in `--out`, as large as what had been fetched, after SIGINT or SIGTERM ended `troth result` or `troth trace`. `submit --stdin` left its input in `TMPDIR` in the same way, and a hang-up did so to `run` as it fetched.
- **Cause.** Only destructors removed drafts, and these commands died of the signal.
- **Fix.** A command lists its drafts. On SIGINT, SIGTERM or SIGHUP a thread removes them, and the command then dies of the signal as before. Checking a flag instead would have left it deaf while it waits for a pipe or a silent keeper.
- **Test.** tests/launching/test_drafts.py.
- **Cost.** A thread in each such command, and about 1 kB for each file of a result while it is fetched.

## After `kill -9`

- **Fix.** A draft's name has its writer's host, boot, namespace and process. The next command that writes in that folder removes it if that process is gone, or the host has rebooted.
- **Test.** `test_a_killed_commands_drafts_go_at_the_next_and_a_live_ones_stay`.
- **Weighed.** A lock would speak for other hosts too, but needs a descriptor for each draft, and a result may have more files than that. Age is no evidence.
- **Cost.** Each command lists a folder once before it writes there.
- **Left.** Drafts stay until a command of the same host and container writes there. So does the hidden folder of a program that was run directly, as docs/programs/api.md says.
