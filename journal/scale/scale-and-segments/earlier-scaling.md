# Additions to [earlier-scaling.md](../earlier-scaling.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

| Simulated | The real runtime on a [model](../../../docs/internals/testing.md#the-simulator) of those virtual machines. It is within 25% on most of the runs that it was compared with, and up to twice too quick on others. |
