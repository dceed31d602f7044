# A trial was never dropped if its future crossed a group's border

**Found by** a model testing groups.

**How it showed.** A search ran for ever if a group started the trials, or judged them.

**Cause.** Marked tasks leave only a quiet trunk, and a result only a quiet group. The trials kept each from being quiet.

**Fix.** If marked tasks that have their inputs have waited half a second beside unfinished droppable work, and no group is out, the trunk runs them. A group is handed back to the trunk if it has such work half a second after its results are set, and those hold futures.

**Test.** tests/cluster/guests/test_waits.py.

**Cost.** Such tasks lose their groups even if the search would have ended by itself, and a group that is handed back starts again.
