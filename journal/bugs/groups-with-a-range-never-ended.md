# A job with groups and a range of machines never ended

- **Found by** two models, one testing groups and one the record of clients.
- **Showed as** a new attempt from the root every 0.7 s, with `--machines 2:4` and no fault.
- **Cause.** The trunk's one machine was counted against the job's least. So the attempt ran on trial, ignored its checkpoint, and stopped at its first cut since more machines were free.
- **Fix.** The crew counts too. A crew that falls below the least now saves its groups and waits, as any job does.
- **Test.** `MachinesTest` in tests/cluster/groups, and `PriorityTest` in giving_way/test_with_groups.py.
- **Cost.** With `--machines N:N`, a lost machine that nothing replaces now pauses every group.
