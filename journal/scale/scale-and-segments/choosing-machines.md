# Additions to [choosing-machines.md](../../placement/choosing-machines.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## It did harm on machines of one core

On 128 machines of one core, as 256 nodes, 65,536 unknowns took 39.4 and 36.7 s against 27.9 and 24.9 for 0.2.0.

So the survey cost 29% there. The model read a low mean load as spare cores, while the few machines near the pivot were full: a trace had the last chain
queued for half of its time. Dealing declined places at random then put two hot tiles on one core. The model now counts the chain itself as nearly one busy core on each machine,
which changes nothing at 8 cores and keeps all but a crippled machine at one.

| 32,768 unknowns on 64 machines of one core, in turn | Seconds |
|---|---|
| Before | 17.1, 16.1 |
| After | 14.1, 14.4 |
| No survey | 14.2, 14.4 |
| Version 0.2.0 | 13.4, 12.5 |

The simulators put its gain at 4 to 10%. [A simpler design](unfolding-ahead.md) came later.
