# A file had one copy while the catalog still listed a second machine

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in two seeds of 357,000.
- **Cause.** The list of machines is written one write at a time. So a `forget` could wait its turn, while it was confirmed, and while files that now needed only one machine were recorded.
- **Fix.** `forget` writes the list at once.
- **The monitor was wrong too.** Within one transaction it took letters before the list, by the order of their keys. It now takes a list of one machine first.
- **Test.** `coordinator_seeds` has such runs only rarely.
