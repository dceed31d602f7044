*This is of [the patch that did not land](../../../experiments/scale-and-segments/README.md), and not of today's code. Commits that it names were on that line of work.*

# An id for a cluster that never had one

**Problem.** Up to 0.2.0 a cluster was known only by its credentials, so a keeper could join another cluster that shared them, and delete its results at that coordinator's word.
A new cluster's founder draws an id. An upgraded one has no founder, and its keepers must agree on an id before they trust each other enough to open the catalog. The options were reasoned, not built.

| Option | |
|---|---|
| The first keeper to start draws one, and the others take it | It is the fault itself: they cannot tell whose it is. |
| The credentials' fingerprint | The same for the very clusters that must differ |
| The operator gives one | Every upgrade needs a step by hand, on every machine. |
| The last era of the catalog, with its random token (chosen) | Each keeper has it on its own disk already, and no two clusters have the same. |

A keeper that was away when the old version last moved the catalog derives an older id. It takes the newer one if that cluster knows its name, its address and one of its kept files,
or is waiting for a holder at its random port. `tests/releases` checks both, and that two upgraded clusters keep apart.

Two clusters can still be alike in all of that, and their disks hold nothing more to go by: a file's times do not survive a backup, and an old era's token is not kept. Refusing every such keeper would make the common case
manual for the sake of a rare one. So it rejoins, but first makes hard links to its kept files and its catalog, and a wrong guess destroys nothing.
