# A long task starved behind urgent jobs

- **Found by** the authors of long tasks.
- **Showed as** no end, in a model of the queue, for a task that is longer than the gaps between urgent jobs.
- **Cause.** Any checkpoint counted as progress, although it may have passed the only task. So the job never became overdue, and a turn would have ended after a minute.
- **Fix.** The record notes since when the job has been losing a task and finishing none. That counts as waiting, and the turn lasts twice as long as the task has ever run.
- **Test.** `LastsUntilALongTaskThatKeepsStartingAgainHasEnded`, and `ReportTest` in tests/cluster/groups.
- **Cost.** Urgent jobs wait for such a turn.
- **Left.** One urgent job still makes the task start again. To keep it, both jobs would have to share the machine's memory.
- **Rejected.** A turn that lasts until the task ends, since the task may be polling for the urgent job's output.
