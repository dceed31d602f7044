# A driver stopped for good behind its own brakes

- **Found by** two models that tested drivers and clients' records, and a model's review of the design.
- **How it showed.** A driver hung in silence at about call 10,900 when no checkpoint could commit, and at call 4,096 beside one call with 3,000 tasks. One that had dropped many remotes never took back its machines. In a direct run, an exception waited for the backlog, and tasks outlived a driver that was killed in `finish()`.
- **Cause.** The log shrank only at a commit. The desk counted all of the job's tasks, and held back by not reading, so gets, releases and the line's end waited too. A thread that waited for room counted as idle. The desk's thread, which alone watched the driver, ended at the closing frame.
- **Fix.** The desk always reads, and gives credit for calls, by a sample of the driver's own results. The driver holds other calls outside its log, where gets and releases pass them. A full log goes to a file after 2 s. A waiting thread is busy, and the desk watches the driver to the end. See [the design](../interfaces/drivers-credit.md).
- **Test.** `driver_pace_Credit`, `driver_pace_Log`, `driver_pace_Pause`, `driver_process_Ending`, and `dialogue_test` under seeds.
- **Cost.** None on one host. One noisy run on a cluster was 9% slower for calls and 18% for gets; the design has the figures. The line has a new frame.
