# Coroutines, not migrating stacks

Copying stacks between nodes needs address randomisation off, forbids pointers to the heap and leaves nothing to re-run
after a failure. Published logs of such a runtime show that suspending matters far more than migrating: 84% of cores were
busy when tasks could suspend, 95% when they could also migrate, and 11% with neither. So a waiting task is a C++20
coroutine that stays on its node, and a task that has not started is plain data that can go anywhere.

Every `co_await` suspends to the worker, even when the value is there. That costs a few nanoseconds, and gives one place
where a value is pinned, an epoch is crossed, a history is written and a replay is fed. It also means that the waiter is
registered only after the coroutine has fully suspended, so no other thread can resume it too early.

`spawn<f>` is an object rather than a function template. Its call operator then has `f`'s own parameters, so it can end with
a default argument for the source line, and a wrong argument gives a short compiler error.

## An await takes its value at once

`co_await a + co_await b` gave `b + b` under GCC, which runs both suspensions first and both `await_resume` calls after. Each had decoded "the
value that this coroutine was last resumed with". Three cures were weighed, none of them timed:

| Option | Verdict |
|---|---|
| Each awaiter holds a reference to its parcel | Right, but two atomic updates an await, on a line that all readers of a hot value share |
| Decode the earlier value when the next await suspends | Needs no runtime change, but code between the two may drop the future and free the value |
| **Decode before the frame is resumed** | Chosen. One indirect call and one move, and the compiler's order no longer matters. |

## Helpers

A foreign awaitable could be made to work only if the runtime knew which frame to resume and that nothing else would. It cannot know the second, so
`await_transform` refuses them, and `task<T>` itself became awaitable. A helper's frame belongs to its caller's task, so the history and the replay are
unchanged. Frames are entered by a loop in `Frame::step` and not by symmetric transfer, which GCC turns into a real call at `-O0`.
