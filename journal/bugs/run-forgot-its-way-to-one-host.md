# `troth run` finished a job with both copies on its last host

- **Found by** a model reviewing the admitted bugs.
- **Showed as** exit 0 and a `done` job, with both copies on one of two hosts, once the other's ssh session had ended.
- **Cause.** No operator is there, so `run` forgot lost machines by force, and a cluster of one machine needs no second.
- **Fix.** It never forgets its way down to one host or Slurm node, unless the job has ended. Over ssh it opens a lost session again and starts a new keeper there, so a broken connection still costs only time. It fails after 30 s without one, and under Slurm at once.
- **Options.** A keeper without workers on the launcher's host would save more runs. But the hosts may be unable to reach that one, it may be the last host itself, and under Slurm there is none.
- **Tests.** `test_no_job_is_done_on_the_last_host` and the two sessions' tests in test_ssh_losses.py; `test_no_job_is_done_on_the_last_node` in test_slurm.py.
- **Cost.** A run on two machines fails if one is gone for good. With `--resume` its checkpoint stays.
