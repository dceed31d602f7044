# With no fault, a task or group ran twice at once

**Found by** models testing the store and earlier suspicions.

**How it showed.** A task of 14 s that wrote a file was done with 70 lines for 140. Second runs also crashed a `noexcept` function, took memory that the job needed, and had each machine in turn blamed for a task that waited for a mutex.
Yet a stuck task held its job for ever in a replay, in a narrow trunk, with no checkpoints, or if it was pinned or large.

**Cause.** To tell a stuck task from a long one, another machine rehearsed it. A group that lagged was raced. Only what a task does through Troth could be muted.

**Fix.** Both are deleted. A task whose thread shows no progress is stopped before it starts again, and a group that lags moves by a final cut. A group also waits until its old machines have stopped it.
[Long and stuck tasks](../tasks/long-and-stuck-tasks.md#a-task-that-is-stuck) has the design.

**Test.** tests/cluster/stuck, and `GroupPlan.NoGroupRunsTwiceAtOnceBesideASlowMachine`.

**Cost.** A long task that computes on a slow machine now ends there, so at a tenth of the speed it takes ten times as long. A task that spins for ever on one machine is no longer found.
A task that waits in silence for over 10 s, while nothing else runs, costs attempts: for an hour's wait five, and 57 minutes in all, once for the job.
In the planner's tests, six groups of 30 s beside a machine at a tenth of the speed still end within 63 s.
