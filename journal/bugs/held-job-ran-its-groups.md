# A held job ran its groups

- **Found by** two models, one testing groups and one the record of clients.
- **Showed as** tasks at full speed after `hold` had succeeded.
- **Cause.** A paused trunk still offers its groups, but the coordinator named no crew for it. With no crew and no attempt, machines go on with their last orders.
- **Fix.** Until a crew is named, groups are paused with the trunk, and it is named whether or not that is paused. A job that rests with no crew looks for machines that still have a group. Between attempts, a hold now waits for the groups' final cuts.
- **Test.** `test_a_job_that_is_held_just_before_its_groups_runs_none`.
- **Cost.** None.
- **Rejected.** Stopping the groups whenever there is neither crew nor attempt. A new coordinator's first board is just that.
