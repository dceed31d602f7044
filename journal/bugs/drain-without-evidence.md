# A drain let the last copies go

**Found by** models testing groups and the operator's tools, in three ways. Each time the keeper said that the cluster had let it go, and done jobs then had no result.

**Cause.** It took ignorance for evidence.

| Trigger | Mistake |
|---|---|
| Those that stay were paused for 5 s | None that stays being up was taken for all having notice |
| The catalog stalled as a job ended | Until the write returned, no list had the result's holders |
| The one that stays had an empty disk | Its name in the record counted as a copy |

**Fix.** Drains read [the account](../storage/one-account.md). A copy is needed from when it is made, and counts once it is confirmed and recorded. Machines that are down count among those that will remain, unless they left with notice, which the board passes on to the next coordinator.
`forget` had the same mistake: a holder that was down counted as a copy.

**Tests.** `EvidenceTest`, `test_forget_must_be_forced_to_strand_a_result` and `test_table.py`.

**Cost.** If too few of the machines that stay are up, a keeper with notice waits out its grace.
