# What a task made of a killed child process was saved

**Found by** a model reading the manual for exceptions to the guarantees.

**How it showed.** A task ran a tool, which alone got SIGKILL. The job was done, and said that the tool had failed.

**Cause.** Only a signal to the node itself counted as a fault.

**Fix.** Each way to wait for a child goes through Troth. The node dies, before its task can learn the status, if:

- the child or its shell's command died of SIGKILL or SIGTERM, which the program had not sent it; or
- the child has failed in any way, and the kernel has killed a process of that control group for lack of memory since the node began.

Nothing says who sent a signal, and `timeout -s KILL` looks the same. So once one task has met the first kind three times, or 16 attempts have ended with no checkpoint between, its function is excused for the rest of the job.
The second kind never is, and fails the job by name if it persists.

**Test.** tests/cluster/guests/test_killed_children.py. The kernel's killer was not set off in a test.

**Cost.** A program whose tools kill themselves loses three attempts or more for each function that runs them.

**What cannot be seen.** A tool that handles the signal and exits as it likes, or hides its own child's death, leaves no trace that an unprivileged process can read. Nor can three kills of one task's child be told from its own habit.
A wholly static program's `system` and `pclose` do not go through Troth, and a direct run has no attempt to go back to.

To take every such death for a fault was rejected, since released programs with `timeout` would fail.
