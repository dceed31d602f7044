# Additions to [blocks-and-histories.md](../../recovery/blocks-and-histories.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

| | Stream them through the first machine | Chosen at first, and kept for small results. Large ones are now [written where they lie](large-results.md). |

- Spills had no bound. The fault campaign's `driver`, which awaits 12 GiB with 4 MiB live, then filled most of a disk. They may now take a quarter of its room, past which
