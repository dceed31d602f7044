# One group made a job give up all its groups

- **Found by** a model testing groups, and the authors of groups.
- **Showed as** half of the tasks running again, with no fault.
- **Cause.** The limit on one result was applied to a whole batch. Two groups that were alike in every byte could not be told apart. And the only answer to a group that failed, waited for a message or met 20 faults was to end all of them.
- **Fix.** A batch may have an eighth of the budget for each group, up to half. Twins are numbered. A group that a job's rules would fail is handed back to the trunk alone, and faults that pass get ten minutes. A disk that refuses a result counts against its machine.
- **Test.** `KeepingTest` in tests/cluster/groups.
- **Cost.** A group that is handed back loses its own work.
- **Rejected.** Letting a group wait for a message for as long as no other needs its machine. The sender may be waiting for a result that is set but leaves only when the group ends, or nobody may need the message at all. Either job ends if unmarked.
