# A quiet, restored trunk ran groups that were still under way

- **Found by** a model that tested [the fix for a busy one](restored-trunk-ran-its-groups.md), and by reading that fix.
- **Showed as** 2158 where 1500 is right, with no fault, once a later stage read a running group's result and formed no group itself. Also as 10156 where 6000 is right, after the root had moved to a machine with a smaller budget, for which the groups' argument was too large.
- **Cause.** A restored trunk judges afresh which tasks form groups. It ran the others at once, and told the dispatcher nothing or did not wait for it.
- **Fix.** A trunk that inherits groups puts those others in its first offer, as a request with no bundle. The dispatcher hands that back once no machine runs a group that is not wanted. Such a trunk also ties stages only by their large results when it judges them, so that a later reader does not end a running group.
- **Rejected.** To give up all groups, as a busy trunk does. Many jobs have stages that form no group, and would lose every group's work for them.
- **Tests.** `QuietTrunkTest` in tests/cluster/rounds/test_busy_trunks.py, and `GroupPlan.ATrunkRunsItsOwnTasksOnlyOnceUnwantedGroupsHaveStopped`.
- **Cost.** Those tasks wait until the dispatcher has heard every machine. If a trunk goes back to before a marked task whose arguments cannot travel, the running groups that read its result begin again.
