# Nodes that were killed from outside in 20 attempts failed a correct job

- **Found by** the manual, which admitted it.
- **Showed as** "nodes died in 20 attempts" after a quarter of a minute of kills.
- **Cause.** Only attempts were counted, and twenty take seconds.
- **Fix.** Past the twentieth, a node that was sent `SIGKILL`, `SIGTERM` or `SIGSTOP` fails the job only once ten minutes have gone by, which is as long as a job waits for a machine.
  Meanwhile it tries every 13 s at most, and holds no machine. Other deaths count as before.
- **Tests.** tests/cluster/test_blame.py, `test_twenty_killed_nodes_do_not_fail_a_correct_job`, and `PatienceLastsTenMinutesFromTheFirstNeedSinceTheJobAdvanced` in tests/placement.
  The scenario `no_progress` demanded the bug, since it killed nodes from outside. It now ends them with `SIGALRM`, and has the same limits.
- **Tried.** The first version missed kills that the sampler sees before `waitpid`. A job that kills itself showed that, by failing after four minutes.
- **Cost.** A job that kills itself, or is always killed for memory, takes ten minutes longer to fail. Its `last_failure` says why meanwhile.

Some limit must stay. A `SIGKILL` from the job, from a daemon that kills memory hogs and from an operator look the same to the keeper, and the first two must end the job. Weighed, and not built:

| Rule | Why not |
|---|---|
| Count only deaths at the same number of tasks | The count is sampled, and differs with the schedule, so a job that kills itself would never fail |
| Fail at once if the kernel's count of kills for memory rose | A neighbour's passing hunger raises it too |
| Watch the job's own calls of `kill` with seccomp | It would stop set-uid helpers from working, and still miss the daemons |

## Deaths were put down to the wrong cause, both ways

- **Found by** a job whose node aborted, and which was still running after 36 attempts and 120 s. That is the pace of twenty prompt attempts and then patience. That run itself was not reproduced: every one like it failed by its 22nd attempt.
- **Causes.** When a domain's first node dies, the kernel kills the others, and the sampler could see that first. A node of 1.5 GB that ended by its own signal was reported as killed from outside in some attempts, and its job passed the twentieth.
  The other way, a first node that saw another die left with status 1, so a true kill of any other node was held against the job.
- **Fix.** The sampler passes over nodes whose first is ending. A first node that finds another killed ends by `SIGKILL` too.
- **Tests.** tests/cluster/sampler_test.cpp, and `test_a_kill_of_any_node_is_reported_as_one`.
- **Not changed.** A job whose nodes die on several machines still waits ten minutes for a machine that is away, at the same pace. The manual had left that out.
