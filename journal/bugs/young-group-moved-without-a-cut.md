# A group that had just begun moved with no final cut

- **Found by** a model's record of clients' requests, in which a job that had been preempted ran 83 finished tasks again. That record was not kept, so this is the likely cause and not a proved one.
- **Showed as** up to 108 tasks that ran twice, with `tasks_rerun` at 0 and no fault. On three machines, a job of six groups that three urgent jobs interrupted showed it in 21 runs of about 150.
- **Cause.** A machine that had been taken away looked slow, so its next group was moved to an idle one. A group whose tally had no tasks was thought to have nothing to save, and got no time for a cut.
  But the tally is sampled, and has none for about half a second.
- **Wrong guess.** That the preemption itself had cut the group short. One of the groups was stopped while no urgent job was there.
- **Fix.** An empty tally counts only once the attempt is 1.5 s old. None of 172 such runs then repeated a task.
- **Test.** `GroupPlan.AGroupThatMovesBeforeItsTasksAreSampledMakesItsFinalCut`.
- **Cost.** Such a group leaves a machine that has stalled half a second later.
