# Launching over ssh and Slurm

These choices were reasoned, and then tested against OpenSSH and Slurm on loopback. No alternative was built or timed.

## ssh

Building a `troth keeper` command line for each host is the short way. But ssh hands its command to a shell, so every path
and option would need quoting, and the credentials would need a second channel. So the remote command is always
`troth host`, and all else is JSON on its input. The open session also gives two things for free: a host undoes its start
if the session ends early, and `troth run` cannot leave keepers behind.

Host names may be aliases that only ssh knows, so a host's address is the one that ssh came to. On Debian a host's own name
resolves to loopback, so a host that was reached there takes its address on the route to another.

## Slurm

| Where tasks could meet | Verdict |
|---|---|
| A fixed port on the first node | Collides between jobs, and carries no secret |
| PMI | Needs a library and the site's plugin |
| A private folder on the shared file system | Chosen. Its permissions protect the credentials. |

If the first task always printed the result, its node would be special. So each task watches the ones before it, and an
atomic `mkdir` picks one reporter. The test kills the first node's processes and marks it down in Slurm 22.05; with
`--no-kill` the step goes on and the next task reports.

Several tasks on a node are refused. As machines they would put both copies of a result on one disk, and if the extra ones
just exited, the one left could be bound to a single core.
