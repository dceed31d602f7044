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

No count would do better. The kernel tells a parent only the signal's number, so a tool that kills itself in every run, and one that is killed from outside in each of the first N, give the same N histories.
The first job's right answer has the status, and the second's does not. A rule that ever ends the first is wrong for the second.

A direct run is the case of N = 1, since it cannot undo a task, or run `main` again on an input that it has used up. Only a kill for lack of memory leaves other evidence, and that fails it by name.

In a wholly static program, `kill` and the C library's own `waitpid` are overwritten with jumps to Troth's, so `system` and `pclose` are seen there too. The test is tests/launching/test_static.py.

To take every such death for a fault was rejected, since released programs with `timeout` would fail.
