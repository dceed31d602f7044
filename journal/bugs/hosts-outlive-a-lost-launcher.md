# Hosts ran on after `run --hosts` had lost its network

- **Found by** a model testing the clients.
- **Showed as** keepers, etcd, the job and the credentials on every host, 200 s after the launcher's network was back and long after `run` had exited with 1.
- **Cause.** A host stops at the end of its session's input. An idle sshd sends nothing, so only TCP's keepalive would have told it, after two hours.
- **Fix.** An idle host prints an empty line each second. The launcher's host answers that with a reset, or TCP gives up.
- **Not chosen.** A heartbeat from the launcher, with a time limit, would have ended the job of a `run` that was only suspended.
- **Test.** tests/launching/test_ssh_losses.py, through a relay that tells the server of the loss only when it sends.
- **Cost.** A packet a second from each host. If the network never returns, the hosts run on for TCP's 15 minutes or so.
