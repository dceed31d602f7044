# `run --hosts` gave up healthy hosts after a partition

- **Found by** a model reviewing the fix for ended sessions.
- **Showed as** a job that began again from its root and ended with both copies on one host, after two hosts of three had been cut off for 95 s.
- **Cause.** ssh ended a session after 80 s of silence, and a host whose session ends stops for good. The launcher then rightly forgot those hosts. If it heard no host for a minute, it ended the run.
- **Fix.** ssh now waits longer than the host's own TCP does, so a host that outlasts a partition still has its session. The launcher waits for a silent cluster for as long as such a session lasts.
- **Test.** `test_hosts_that_are_cut_off_for_a_while_are_not_given_up` in tests/launching/test_ssh_losses.py.
- **Cost.** A job that cannot go on without a host that is off waits about 15 minutes, where it waited 80 s. After 30 s `run` prints the `troth forget` that ends the wait.
- **Weighed.** Nothing tells a host that is off from one that is cut off. Opening a session again would bring back an empty host, since it removes its folder when the first one ends.
