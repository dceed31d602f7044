# A lagging group lost its work as it moved

- **Found by** a model that traced one failure of `groups_busy_trunks` in twenty, on a loaded host.
- **Showed as** an empty `groups.given_up`. The host had slowed, so both groups lagged and moved to idle machines. One of them began again, after 762 tasks.
- **Cause.** A move's final cut got as long as the unsaved work had taken of the CPU. These tasks sleep, so it got the least, half a second. The test was wrong too: it took the end of the groups' first processes to mean that they had been given up.
- **Fix.** Unless its machine is starved, a group gets as long as its unsaved tasks take at the usual pace. The test waits until the groups are given up, and still requires that no process of theirs runs beside the trunk's.
- **Wrong guess.** That the job had ended before the report of the give-up came. The logs showed that the trunk had run for under the ten seconds that it waits.
- **Test.** `GroupPlan.ALaggingGroupWhoseTasksTakeNoCpuHasTimeToSaveThem`.
- **Cost.** Such a group leaves a machine that cannot save later, by at most the time that it would take to repeat its work.
