# A keeper that missed the upgrade came to coordinate

- **Found by** a model testing the operator's tools.
- **Showed as** a cluster that accepted and finished no job, and records that lost their new fields, after a machine that had been off returned with e7665cb.
- **Cause.** Both versions called themselves format 1.
- **Fix.** A greeting names the protocol, and a keeper stops with the reason if a working cluster has another. The coordinator's record has format 2, for which earlier versions do not stand.
- **Test.** tests/lives/test_departures.py, `test_a_keeper_of_an_earlier_version_is_turned_away`.
- **Cost.** An earlier version cannot coordinate a cluster that this one has. One that starts before there is a coordinator keeps running, and logs why it cannot join.

## The earlier version won the first election

- **Found by** a model reviewing the fix, and repeated with a build of e7665cb on one of three machines.
- **Showed as** `submit` failing with "key 'life' not found".
- **Cause.** Versions were compared only in the greeting, and only if there was a coordinator by then.
- **Fix.** Both ends of a link in the tree name the protocol. A keeper treats a coordinator of an earlier version as gone, and so replaces it. An earlier version that asks for a link is turned away.
- **Test.** In the same file, `test_a_keeper_does_not_follow_an_earlier_version_that_is_elected_after_the_greeting`.
- **Weighed.** The new keepers could stop instead, but then one machine that missed the upgrade would keep the cluster down.
- **Reworked.** A model reviewing this saw one upgraded keeper take over a working cluster. One had the same protocol number, which is now 3. In another the keeper had known nobody to greet, and such a keeper now stops.
