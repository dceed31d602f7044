# A driver lost its remotes to a fault that passed

- **Found by** a model in the [independent check](../testing/independent-check.md), by comparing two pages of the manual. Its first 31 runs had not shown it, since their faults were shorter than the jobs were old.
- **Showed as** "the job has lost its checkpoints" from every `get()`, after the two machines of a driver's job had been away for a few seconds. Both copies were intact.
- **Cause.** A job waits for a missing part only for as long as starting over would cost. That is right for work that can be done again. A driver forgets each call once a checkpoint has it.
- **The same mistake.** A job whose checkpoint does not fit on the machines that are left is tried from its root after 30 s. A part that cannot be moved was also given up after that short wait.
  With a site's etcd, a coordinator that is cut off from the rest finds every part missing, so one fault could be enough.
- **Fix.** A driver's job waits while any machine is down, and for ten minutes if a part cannot be moved. It has no trial from its root. Forgetting the machines ends the wait at once, for any job.
  Waiting only for the recorded holders was rejected: that list is a hint, and a wrong guess cannot be undone.
- **Cost.** If the copies really are destroyed, the driver hears of it only once every dead machine is forgotten. `status` says so.
- **Left.** A restore that runs out of memory on all the job's machines still goes back to the root, and the driver is told of its loss.
- **Test.** `driver_Absence`, and `ADriversJobWaitsForTheMachinesThatItsCheckpointNeeds`. The plan `outage` showed it in one run of three before the fix.
