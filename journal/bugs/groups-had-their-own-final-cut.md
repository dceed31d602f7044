# Groups lost work that a job would have kept

- **Found by** models testing groups and the record of clients.
- **Showed as** a hold that cut long tasks short in silence, and 1,500 finished tasks that ran again over ten holds.
- **Cause.** The dispatcher had rules of its own. It took a sampled count of 0 for no work, accepted a cut that had passed a task, and had 10 s for every cause. A job that gave way and then had to wait dropped the rest of its crew with no cut. Between two attempts of the trunk, an urgent job could take machines on which groups ran.
- **Fix.** [One set of rules](../recovery/one-set-of-rules.md). The job's history says when a group's work was not saved.
- **Test.** `HoldTest` and `ReportTest` in tests/cluster/groups, and giving_way/test_with_groups.py.
- **Cost.** A hold can take 30 s for the groups, and then 30 s for the trunk.
- **A mistake in the first fix.** An urgent job that came during such a hold waited for all of it. A model testing the fix found that.
