# A returned spawn is a tail call

## Problem

A loop written as a task that returns a spawn of itself must not build a chain of forwards, and a recursion such as fib
should not pay a second promise and a third task at each level.

## Options

| Option | Fault |
|---|---|
| Always forward | A million rounds hold a million cells, and across machines the result walks back through every hop. |
| Collapse a forward when the child ends | Loses the race whenever a thief is quick, and cannot work across machines. |
| Keep every task's last spawn back until it ends | Serialises `a = spawn(...); long work; co_await a`. |
| Keep it back only in tasks that return a future | Chosen. |

If such a task returns the future of its last spawn, and nobody else has a copy, the child takes over the parent's promise.
Tasks that return a future mostly just unfold a recursion. For one that spawns and then computes, the agent releases the kept
task after a millisecond or two. One that is known to be brief [keeps up to four](task-path.md).
