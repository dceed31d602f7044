# Limits of attempts that were examined and left

These were weighed by reading. Those with a test in tests/open still fail it.

| Limit | Why it stays | Test |
|---|---|---|
| Outside groups, a task that is longer than the time between failures never ends | Its process would have to outlive the attempt, with handles into a heap that has gone back. That is recovery in the data path, which [lost to groups](../scale/groups.md) since it risks a wrong answer. Shrinking the job to the task's machine would help only if all its values fit there. | `a_long_task_outlasts_the_loss_of_another_machines_node` |
| A job with `--trace` or `--resume`, or that keeps its factors, has no groups | A trace numbers the tasks of one attempt, so groups' traces would have to be joined. `--resume` carries only the trunk's checkpoint to the next cluster, so groups would lose all their work. Kept factors would be copied to one machine. | `a_traced_job_has_groups` |
| A program that never calls `troth::run` keeps its machines | No promise is broken: [`main` may take any time](slow-main.md), and nothing tells slow from never. `troth status` says so, and the job gives way at once to an urgent one. | |
| A job fails once its nodes have died in 20 attempts, and for ten minutes, with no task finished | G8 states this. Nothing says who sent a signal, so with no limit a job that kills itself would never end. | |
