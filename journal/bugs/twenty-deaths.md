# Passing faults can still fail a correct job

Open. Admitted by the manual, and shown by tests/open/test_coordinator.py: a job whose node is killed in 20 attempts with no checkpoint between fails.

No rule can end both this job and one that always kills its own node. A `SIGKILL` from the kernel's out-of-memory killer, from a library of the job and from an operator look
the same to the keeper, so after any number of attempts the two jobs have the same history. One must fail and the other must not. Weighed, and not built:

| Rule | Why not |
|---|---|
| Count only deaths at the same number of tasks | The count is sampled, and differs with the schedule, so a job that kills itself would never fail |
| Never fail, and wait longer between attempts | Breaks the promise that such a job ends with a named error |
| A larger limit | The same bug, later |
