# A restore moves pinned tasks that have no place

**Open. Found by** a model testing the core. After any restore, such tasks that had not started all ran on their machine's first node.

**Cause.** A plain task's record has no node, so it takes that of the thread that restores it. No fix was tried. The record would need a new field, and a task with a `place` is not affected.

**Test.** `test_a_pinned_task_with_no_place_keeps_its_node`, in tests/open.
