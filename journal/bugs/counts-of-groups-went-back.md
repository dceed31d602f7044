# The counts of groups went back with the root's machine

- **Found by** the authors of groups, and a model testing them.
- **Showed as** too few groups `done`, and `tasks_rerun` of 0 after groups had started afresh.
- **Cause.** The coordinator took the greater of two dispatchers' counts. Repeated tasks were counted only since a group's last checkpoint, even if that was lost.
- **Fix.** Each dispatcher has a name, and their counts add up. A group's tasks are compared with those that it restores, and count in full when it is dropped.
- **Test.** `test_the_counts_of_groups_outlast_the_roots_machine` and `test_a_group_that_starts_afresh_counts_its_tasks_as_rerun`.
- **Cost.** None.
- **A mistake in the first fix.** A result that had been fetched but not yet given counted both as done and as left, so one run in five was off by one. The first test missed that, since it killed the coordinator and not the root's machine.
  The second fix took the results that had come by a commit to be in that checkpoint, whose cut is earlier.
- **Left.** Tasks are sampled every 0.3 s. Where survivors keep their work, what they did since their last sample hides as much of a lost machine's.
