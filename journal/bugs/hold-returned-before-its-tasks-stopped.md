# `hold` returned before its tasks had stopped

- **Found by** a model in the [independent check](../testing/independent-check.md), in 7 of 34 runs.
- **Showed as** long tasks that went on for 0.01 to 2 s after `troth hold` had succeeded, on machines that had no fault and had not been given up.
- **Cause.** A job is `held` once it has no attempt. If a loss, a missed deadline or a new coordinator ends the attempt, that is before its machines have heard.
- **Fix.** The command also waits for the evidence that a next attempt would wait for: each machine has said that its nodes are gone, or has been given up.
  The state itself is unchanged, or every held job would show as `running` after each change of coordinator.
- **Left.** A machine that was given up [runs on](held-group-on-a-cut-off-machine.md). With a site's etcd, a coordinator that is cut off gives up all the others.
- **Test.** `giving_way_SlowHold`.
