# Additions to [earlier-figures.md](../../main-job/earlier-figures.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

## The H-LU beside StarPU on one host, 0.2.0

`medium`, with checkpoints on, beside StarPU 1.4 on MPICH 4.0 over TCP, placed as Troth is.

| Where | Troth, s | StarPU, s | Troth ÷ StarPU |
|---|---|---|---|
| 8 processes of 4 cores on one 32-core host | 32.1, 32.8 | 40.9, the best of four settings | 0.79 |

Three more alternating pairs with a new seed gave 0.76, 0.81 and 0.77.
The goal of half of StarPU's time is **missed**.
