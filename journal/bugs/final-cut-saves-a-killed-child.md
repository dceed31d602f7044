# A preemption killed tasks' child processes, and the final cut saved what the tasks made of that

**Found by** a model testing under Slurm.

**How it showed.** A job of 120 commands that always succeed was preempted, resumed, and done with "116 of 120 pass".

**Cause.** Slurm sends SIGTERM to every process. Nodes outlived it for the final cut, and their children did not.

**Fix.** A node outlives the signal only if no task can have noticed it. It dies if it has had a child, has called `connect`, has a socket, pipe or device from `main`, has the program's own handler, or took the signal on a task's thread.

A model testing that fix found four ways round it: a handler that is set after `run`, `sigwait`, `SIG_IGN` with a server, and a static program, whose `connect` is not seen.
The keeper now tells its nodes when it has notice, and one that could not see the signal takes it to have come. The first fix also killed a task's own child that had inherited the handler.

**Test.** tests/cluster/signalled.

**Cost.** Such a job gets no final cut when all its processes are signalled. It goes back to its last checkpoint, and so repeats 0.7 to 20 s and its running tasks.

Freezing the tasks that are running at the signal was rejected. A child may be signalled first, so that its task has ended by then. And among tiny tasks one is nearly always where no cut can pass it, so no job would get a final cut.
