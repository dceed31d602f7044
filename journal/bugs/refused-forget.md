# A `forget` that was refused had already replaced the catalog

**Found by** a model testing durability.

**How it showed.** A machine started alone from a backup. `forget` of the other two was refused for their last copies, but by then a new era had been founded from the backup, and their newer logs were wiped when they returned.

**Cause.** The check needed a coordinator, the coordinator needed a catalog, and so the catalog was rebuilt first.

**Fix.** The handover shows the records to the same check after it has read them and before it founds anything (`Options::objection`). A refusal goes back to the command and withdraws the override.
Asking for `--force` whenever a majority is forgotten was simpler, but would have made the dangerous flag routine.

The first version read the operator's word twice in one decision. The withdrawal came in between, and the handover left the machines out without the check. The test caught it; it now reads the word once.

**Likewise.** With every holder gone, `status` advised a `forget` that could never work. It no longer does, and the command is refused.

**Tests.** `tests/keepers/test_commands.py`, `ForgetTest`. It costs nothing.
