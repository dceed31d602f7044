# `troth result` printed a deleted job's leftover file

- **Found by** three models, testing requests, durability and the operator's tools.
- **Showed as** exit 0 and the old text, on a stopped cluster whose one machine had been off or retired at the deletion, and on a running one that had just said "there is no job".
- **Cause.** Any file named for the id counted. And a refusal was not counted as an answer, so the command took the cluster for stopped.
- **Fix.** Results name their [life](../lives-of-an-id.md), every keeper's folder notes what was deleted, and the reader passes over what any folder knows to be. A refusal is an answer. No result is kept before its audits have passed.
- **Test.** tests/lives/test_lives.py, `LeftoverTest`.
- **Cost.** The header gains `life`, and the folder a file `deleted`. Older results are noted by hash.
