# `down` exited with 0 and left keepers running

**Found by** a model testing the operator's tools.

**Cause.** It stopped those that one keeper listed, and a keeper that has had no coordinator since its start lists only itself.

**Fix.** Without a coordinator it asks every keeper that it finds for the addresses on its disk, until there are no more, and leaves out any that now belong to another cluster.

A model testing histories then found the same on a coordinator that was cut off, which takes the majority for down. So unless a coordinator is shown to be current, any keeper that is silent makes the command fail.

**Tests.** `tests/keepers/test_commands.py`, `DownTest`; `tests/keepers/test_cut_off.py`.

**Cost.** `down` on a stalled cluster fails if a host is switched off, since that looks the same.

**A third find,** by a model testing the operator's tools: with one keeper's folder as `--dir`, a command that reached no keeper at all took that folder for the whole cluster. It now fails unless the host of each peer that the folder knows refuses the connection. `test_so_it_does_if_it_reaches_none` shows it.
