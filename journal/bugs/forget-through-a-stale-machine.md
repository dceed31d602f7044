# `forget` through a machine that was cut off undid the others' work

**Found by** a model testing histories.

**How it showed.** One holder of three was cut off. The other two were replaced by new machines and died. `forget` of those two reached the cut-off machine first, which founded a later era from its old copy. When the network healed the live catalog gave way to it.

**Cause.** Any keeper that saw a stalled catalog rebuilt it, and eras were ordered by number alone.

**Fix.** The command allows a rebuild only after no keeper that it knows has shown a current coordinator. And a layout now records its last override. A holder refuses an era from an override that was made from
an older layout, if most of its own voters were never given up. It takes no command from that side, and hands its catalog over to an era past it, which the other side then follows.

The other way round, a survivor that was restored from a backup could found an era below the one that the forgotten machines had reached, and one of them that returned then displaced it. An era that the operator gave up is now refused in the same way.

**Tried.** Putting this into the order of layouts, with no regard to seats: then a forgotten machine that returned months later would have displaced a catalog in use.
Refusing the layout but not its commands: the stale side enlisted a live holder as a newcomer and overwrote its copy, which the test showed.
Asking for a present seat: by the code, a holder that had just been sealed for the handover would give way. That was changed while hunting a rare failure of the test, which turned out to be the test's own: it took a remembered layout for the meeting.
Asking that its process had served: a model reviewing the fix restarted the holders between the override and the meeting, and they gave way.

**Test.** `tests/catalog/test_moving.py`, `test_an_override_on_a_machine_that_fell_behind_does_not_undo_the_others_writes` and `test_a_forgotten_machine_that_had_reached_a_later_era_displaces_nothing`.

**Cost.** `forget` on a stalled cluster takes about a second more. Two fields are added to the layout, which older versions ignore. What the stale side accepted meanwhile is dropped: see [the catalog's limits](../storage/catalog-limits.md).
