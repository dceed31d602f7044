# Python ended a shared solver, and left a map's jobs running

Found by a model testing the clients. A model testing the first fixes broke both.

- A client that had attached to a solver cancelled it on leaving, so the others lost the factors. Asking whether the job was new let two clients that began together both own it. Now leaving cancels only a job that this `Cluster` made with no `id`, and `shutdown` waits for no other solver.
- `map` left its jobs if it was stopped before its first result, since a generator that has not begun runs no `finally`. Beginning the generator at once cancelled the jobs of a `map` that nobody kept. Now a failed submit and `close()` cancel them, and dropping it unread does not.

**Test.** `python_leaving`. **Cost.** A solver with an `id` outlives its clients unless one closes it.
