# Python ended a shared solver, and left a map's jobs running

Found by a model testing the clients.

- A client that had attached to a solver cancelled it on leaving, so the others lost the factors. Now only the `Cluster` that made the job does so. Our first fix hung: `shutdown` then waited for the job that it had "submitted" again by its id.
- `map` left its jobs if it was stopped before its first result, since a generator that has not begun runs no `finally`. It now submits inside the generator, which it begins.

**Test.** `python_leaving`. **Cost.** A submit with an `id` asks one more question.
