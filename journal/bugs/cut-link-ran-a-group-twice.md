# A cut link ran a group twice at once

- **Found by** a model checking the clients' record.
- **Showed as** 10358 where 9000 is right. Each group had a scratch file, and the link between the root's machine and a group's was cut for 25 s. Both stayed up.
- **Cause.** The dispatcher lost a machine that it had not heard for 10 s, and restarted its group. Nothing told that machine to stop.
  Likewise a new dispatcher waited only 3 s to hear what each machine ran, and what was left of a dropped group was queued before that had stopped.
- **Fix.** The dispatcher sends a `Dismissal` along the cluster's tree, which has every machine that is up. The machine stops its group, refuses that seat from then on, and answers the same way.
  It counts as lost only then, or once it has left the crew. A new dispatcher waits until each machine is heard or lost, and no new group starts while a dropped one is being stopped.
- **Rejected.** Stopping a group when its link closes: groups must outlive the root's machine. Only waiting for the coordinator: the job would hang for as long as the link is cut.
- **Test.** tests/cluster/crews/test_cut_crews.py, and `ANewPlanStartsNoGroup…` and `WhatIsLeftOfADroppedBatch…` in tests/cluster/group_plan_test.cpp.
  By hand, a new root beside a cut link ran a group twice in four runs of four before the fix, and in none of the two that had that trigger after it.
- **Cost.** Beside a cut link, a new dispatcher takes charge after about 10 s in place of 3. A dismissal that is lost is sent again 10 s later. While there is no coordinator, a dead machine's group waits for one.
