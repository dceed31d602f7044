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
