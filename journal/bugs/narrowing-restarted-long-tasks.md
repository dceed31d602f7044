# A trunk's long task started again when it left its machines to its groups

- **Found by** the author of the long tasks, who listed it as open.
- **Showed as** a task that took one group's result and ran twice, with no fault.
- **Cause.** A trunk with nothing queued was taken to be only waiting. Its final cut passed the running task.
- **Fix.** That move is not asked for while a task has run for a second. Its cut waits for younger ones, and is called off once one has run for three.
- **Test.** `test_a_trunk_leaves_its_machines_to_its_groups_only_after_its_long_task`.
- **Cost.** The trunk stays wide meanwhile, so any machine's loss restarts it.
- **Left.** Taking the machines back still restarts long tasks, as any growth does. Running nodes cannot take in others, and to wait would leave all machines but one idle for as long as the task lasts.
