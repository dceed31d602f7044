# A job ran twice at once, on machines that nobody had given up

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in 66 of its first 2,000 seeds.
- **Showed as** the nodes of one attempt starting while those of an earlier one ran on a machine that was up, or only suspected.
- **Cause.** A new coordinator took the earlier machines from the last one's board. A keeper that has just started has none. A board may also be old, or from between two attempts, or of a catalog that has since gone back.
- **Fix.** The board counts only if it shows the record's latest attempt as started. Otherwise the job's first layout waits for every machine that has not yet reported or been given up, and for each that reports a share of the job.
- **Test.** `coordinator_seeds`.
- **Cost.** Just after such an election, an attempt may wait for a machine that it does not use: until that has missed one call, or for 5 s after the whole cluster has started.

## An attempt started after the next one had

- **Found by** the same, in one seed of 4,000.
- **Cause.** A machine counted as stopped if it reported no nodes. But behind a slow link, its layout was still on the way.
- **Fix.** A machine that has prepared an earlier attempt counts as running it.
