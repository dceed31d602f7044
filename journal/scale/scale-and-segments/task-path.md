# Additions to [task-path.md](../../tasks/task-path.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Fewer atomic updates

Atomic updates were then a fifth of the samples. Two kinds need no atomicity, since the count of references shows that nobody else can reach the cell:

- A join that is spawned with its producers is attached before they are submitted.
- A result whose one reader is already waiting is set and released with plain stores.

With those, and `spawn` inlined so that the way of passing each argument is a constant, `empty` on 16 workers took 99 ns (87 to 115) under `troth run`, against 97 (87 to 111) for 0.2.0.
These are seven alternating runs with other work paused. An earlier five gave 108, 99 for 0.2.0, and 113 before the change. This host's hyperthreads make any one run vary by a third.

Flattening more of the path, and compiling it without unrolling or vectors, changed nothing that could be measured. Reading the x87 flags is still 5%.
