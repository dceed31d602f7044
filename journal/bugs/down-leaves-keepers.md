# `down` exited with 0 and left keepers running

**Found by** a model testing the operator's tools.

**Cause.** It stopped those that one keeper listed, and a keeper that has had no coordinator since its start lists only itself.

**Fix.** Without a coordinator it asks every keeper that it finds for the addresses on its disk, until there are no more, and leaves out any that now belong to another cluster.

**Test.** `tests/keepers/test_commands.py`, `DownTest`. It costs nothing while there is a coordinator.
