# A restore started a running group's task on the machine that had loaded it

- **Found by** a model that read where else a restored trunk runs marked tasks, and then tried it.
- **Showed as** a group that ran twice at once, after the root's machine was killed. The trunk had 40 MiB of its groups' arguments, in a budget of 72 MiB.
- **Cause.** Another machine than the new root's had loaded the withheld tasks. Once half of its budget was in use it read no more arguments back, and ran the other tasks itself.
- **Fix.** In a trunk that inherits groups, a worker sends each such task to the root's machine once there is room, as it does a pinned one.
- **Test.** tests/cluster/rounds/test_busy_trunks.py, `test_a_restore_starts_no_group_on_the_machine_that_has_loaded_it`.
- **Cost.** Those arguments are read back and sent.
