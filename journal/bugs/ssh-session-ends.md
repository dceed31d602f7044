# `run --hosts` waited for ever once a session had ended

- **Found by** a model testing the clients. The killed keeper was found by the model that fixed it.
- **Showed as** "the catalog is waiting for h1" without end, after the `ssh` of one host of two was killed, or its keeper. So it was with a keeper of `run --machines 2`.
- **Cause.** The launcher never looked at its sessions after the start, nor a host at its keeper. Nobody could run the advised `troth forget`, since the folder is temporary.
- **Fix.** As under Slurm, and with the same code, a killed keeper is started again, and a host that has gone for good is forgotten once the cluster misses it. With `--dir` the host's disk may hold other jobs' results, so it is never forgotten: `run` fails by name after 30 s without a catalog or a second machine, and `troth up` resumes the job.
- **Test.** tests/launching/test_ssh_losses.py, and `test_run_starts_a_killed_keeper_again` in test_surroundings.py.
- **Cost.** A status request every 2 s once a session has ended.
- **Left.** A session is not opened again.

A model's review found that a keeper under a relative `--dir` could not be started again, since keepers start in `/`. The folder is now made absolute, and has a test.

The same review found that `run` still waited for a stand-in machine that the user had stopped, and with `--dir` for inputs that only lost hosts had.
One watch now serves both kinds of cluster, and a job with no attempt and no copy of its inputs on a machine that is up counts as stuck. The tests are in tests/launching/test_run_upkeep.py.
