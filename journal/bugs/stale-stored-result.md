# `troth result` printed a deleted job's leftover file

- **Found by** three models, testing requests, durability and the operator's tools.
- **Showed as** exit 0 and the old text, on a stopped cluster whose one machine had been off or retired at the deletion, and on a running one that had just said "there is no job".
- **Cause.** Any file named for the id counted. And a refusal was not counted as an answer, so the command took the cluster for stopped.
- **Fix.** Results name their [life](../lives-of-an-id.md), every keeper's folder notes what was deleted, and the reader passes over what any folder knows to be. A refusal is an answer. No result is kept before its audits have passed.
- **Test.** tests/lives/test_lives.py, `LeftoverTest`.
- **Cost.** The header gains `life`, and the folder a file `deleted`. Older results are noted by hash.

## Jobs of earlier versions

- **Found by** a model reviewing the fix.
- **Showed as** two faults. A stopped cluster gave the result of a job that the earlier version had deleted while its machine was away. And a done job vanished at an upgrade, if the cluster had been upgraded once before, had deleted a job, and had gone back.
- **Cause.** Earlier versions record no deletions. And their jobs' lives are made from the place in the queue, which those versions use again and other clusters share.
- **Fix.** Each keeper's folder notes which of the earlier versions' results are still in the catalog, and the reader passes over that cluster's others. A record with no life gets one that is not on the list of deleted ones. Such jobs' results are matched by hash alone.
- **Test.** tests/releases/test_releases.py, the two with `an_earlier_version` in their names.
- **Cost.** The folder gains a file `standing`, which is sent once to each keeper that starts, and grows by 35 bytes for each such job.
- **Left.** A folder that 0.2.0 or earlier left names no cluster, so its leftovers cannot be told from another cluster's results. Late requests needed nothing: an earlier version's job has a life as soon as a coordinator reads it.
