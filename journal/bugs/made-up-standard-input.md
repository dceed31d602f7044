# A job that lacked its standard input was given a newline

- **Found by** a model testing the clients.
- **Showed as** emitted files made from that newline, a job that failed with its own complaint about it, and a `main` that looked for its end marker for ever.
- **Cause.** The keeper's stand-in was a pipe with one byte. It looked whether that had gone only when the node next spoke.
- **Fix.** The keeper holds the pipe open, with `O_ASYNC`, `F_SETSIG` of SIGKILL and the domain's process group as owner. The kernel signals within the read, so that never returns. The owner is set before `exec`. Programs of earlier releases are covered too.
- **Test.** `UnsentTest` in tests/clients/test_real_input.py.
- **Cost.** One descriptor in the keeper for each domain.
- **What failed.** An empty pipe makes a reader wait, but nothing tells that it does, least of all one that polls. Writing the byte once the domains had started left a moment in which a `main` that polls saw no input. While only the keeper could write, a domain that started just as its attempt ended saw the pipe end, in 1 run of 20. Such a domain then got the byte, until the keeper took that out first.
- **Left.** A child that has left the process group gets the byte, while the job is killed. Before Linux 5.6, by its source, closing `/dev/stdin` unread signals too.

No way was found to keep the byte from such a child. The stand-in must open as `/dev/stdin` and be no terminal, so it is a pipe or a file. It must look readable, or a program that polls answers for no input.
A read of either then returns, with a byte or a false end, unless a signal stops the reader within the call. The kernel sends that only to a process or group that was named before.

| Weighed, and not built | Why not |
|---|---|
| A trigger for each new group | The child can read before the keeper has seen its group |
| A seccomp filter that holds `setsid` and `setpgid` | It stops setuid tools in every job |
| Sending the input as soon as `main` starts a child | A job that never reads would use up its pipe, or wait for it for ever |
