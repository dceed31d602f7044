# A task lingers only if its program says so

[Lingering](lingering.md) was on for every plain task in 0.4.0, and gave [wrong answers](../bugs/lingering-beside-its-rerun.md). One of them needs only a `main` that empties its scratch folder.

| Option | Verdict |
|---|---|
| Look for more that the old process holds | It cannot be enough. A task that opens its file for each line holds nothing when it is looked at. |
| Start the next `main` only when the lingerers have ended | The machine's other workers would idle for an hour, and so would all who wait for its values |
| A hint on the spawn | Every flag of a task is taken, C has no hints, and the promise is about `main` and the function's code, not one call |
| A trait of the function | A file that does not see it would disagree in silence |
| **`let_linger<f>()` in `main`** | Chosen. It is the same in C and Fortran. A loop's tasks are other functions, so they never linger. A program that does not call it keeps `SIGRTMAX - 3`, and its old processes answer at once. |

## Knowing a rerun

Names alone fail whenever a parent spawns differently after a restart, as one that asks `machines()` may. So a task also waits if it has a lingerer's function and the hash of its arguments. It takes the value only under the same name, since two equal calls are two tasks.

To hash without padding, the arguments must be decoded and encoded again. That runs the program's hooks and copies its values, in a process that is short of memory or in runs with no fault. Refusing those types in a new call breaks nobody.

## A wrong guess

That `main`'s ports would need a new detector. `OpenFiles` already knows whether `main` has left a socket or a device open.

## The simulator

It lets every function linger, so its seeds try as much as before.
