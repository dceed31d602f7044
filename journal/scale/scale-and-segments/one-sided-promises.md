# Additions to [one-sided-promises.md](../../promises/one-sided-promises.md)

*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

so the likely cause is cache misses. Merging the link into the cell, and naming a home by its window rather than by a hash of its address, were the next things to try; see [remote-wait.md](remote-wait.md).
