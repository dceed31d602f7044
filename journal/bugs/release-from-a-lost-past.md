# A late request from a lost past deleted a copy, or stalled a job

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in 8 seeds of 357,000.
- **Showed as** a file with one copy, of which the coordinator counted two. Or as a revived job that never ended, since a keeper refused its files as deleted.
- **Cause.** Terms go back with the catalog, so a keeper [forgot its stamps](revived-job-could-keep-nothing.md) at each new timeline. Any request that was still on its way then passed for the latest.
- **Fix.** `keep` and `release` name their timeline, and `TimelineFence` refuses any but the board's, after a second's wait for the board. It ranks each term above all of earlier timelines, which also orders a request that is already running. Nothing is forgotten any longer.
- **Not chosen.** Serving an old request at a low rank. It could still delete a file that the new coordinator has seen and not yet claimed.
- **Test.** `fences_late_requests`, `test_release`. At 4f780a33 a real keeper deletes both copies.
