# A driver that ended while its cluster was down left its job

- **Found by** a model that tested drivers.
- **How it showed.** When the cluster returned, the job ran again and was then held for good. Nobody was told.
- **Cause.** `troth link` gave up its cancel, and told only the driver, which had gone. It cancelled after no other error either, such as an election just after the submission.
- **Fix.** Every way out of the link cancels. If the cluster does not answer in 5 s, the link says so and leaves a process that tries for a week, or until the cluster's credentials are removed.
- **Test.** `driver_process_Ending`.
- **Cost.** That process. If its host restarts first, the job must be cancelled by hand.
