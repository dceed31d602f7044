# Additions to [memory-budget.md](../../memory/memory-budget.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## Resident memory under pressure

`ctest --test-dir build -R budget_` runs these with a budget of 64 MiB, and checks each node's peak resident memory as
the kernel counts it. The figures are of `pressure CASE BYTES VALUES` in six of its cases, once each, on a busy 32-core EPYC virtual machine.
They include the program's own pages.

| 640 MiB of values, of size | One node of 16 workers | Worst of four nodes over TCP |
|---|---|---|
| 1,000 KiB | 58 to 68 MiB | 66 to 77 MiB |
| 8 MiB | 44 to 52 MiB | 47 to 77 MiB |

The tests allow the budget, 10 MiB for the program and 5 MiB for each peer. One of them gives a task three remote inputs
of 20 MiB.

A slow consumer reads the values in the order of spawning, backwards, shuffled, through a second stage, through promises
that live on its own machine, and from a coroutine. Producers are placed or left to be stolen.

Over 100 jobs, each deleted after it ends, two keepers grew from 8.8 to 8.9 MB between them, and the nodes did not grow.
