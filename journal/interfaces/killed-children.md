# A killed child's status never reaches its task

## The problem

A node [dies before its task can learn](../bugs/child-killed-alone.md) that a child was killed. But nothing says who sent a signal, and `timeout -s KILL` looks like an operator.
Up to 6777516b a function was excused once one of its tasks had met three such deaths, and a direct run gave the status at once.
Both were wrong answers with exit status 0: a tool that was killed from outside three times, or once in a direct run, counted as a tool that had failed.

## Options

| Option | Outcome |
|---|---|
| Excuse after more deaths | Any count is wrong for a job that is killed that often |
| Never give the status, and count it as a crash of its task from the first | Right answers, but three kills fail a job, and so do kills of 100 different tasks' children over its whole life. A long job on machines that are often taken away would meet that. |
| Never give it, and count it as a node's death | 20 in a row pass, and the count starts again whenever work is saved. But then a job whose other tasks advance is failed only when they have all ended, and never if one of them polls. |
| That, with a killed node's ten minutes of patience | A program with `timeout -s KILL` would learn of its mistake after ten minutes |
| A node's death, and the task's crash from its twentieth | Chosen |

The last three were weighed by reading the rules, and only the chosen one was built. A kill on a machine that has notice is not held against the task at all, since Slurm signals every process.
The record keeps the counts of 32 tasks, and forgets the lowest first. `child_deaths.hpp` went, and so did the list of excused functions that every order carried.

In a group it is a crash from the first, since that only hands the group back to its trunk after three.
The first build gave groups the same 20 tries, and the test's job had not failed after three minutes: each try benches the machine for longer.

## What it costs

A command that ends with SIGKILL or SIGTERM in every run now fails its job by name: directly at once, and on a cluster after 20 attempts. Plain `timeout`, or `|| exit 1`, gives an ordinary status.
Kills from outside that hit 20 attempts in a row, which takes 10 s or more, fail the job in the same way.

## The condition: a tool that hides a signal

A tool may catch SIGTERM and exit with 1, or outlive its own killed child and report a failure, as `make`, a pipeline or `|| exit 1` does.
Its parent gets an ordinary exit, with the same status, output and use of resources as if the tool had failed on its input. For that tool the status is the right answer, so no rule on what the parent sees can serve both.
The kernel tells of a signal only to its target, that one's parent and a tracer. Sites forbid ptrace, it breaks setuid tools and debuggers, and accounting of other processes' exits needs root.
Even a tracer would not know whether the tool meant the kill. Two cases do leave other evidence, and are faults: a machine's notice, and a kill for lack of memory.
