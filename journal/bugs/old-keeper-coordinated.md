# A keeper that missed the upgrade came to coordinate

- **Found by** a model testing the operator's tools.
- **Showed as** a cluster that accepted and finished no job, and records that lost their new fields, after a machine that had been off returned with e7665cb.
- **Cause.** Both versions called themselves format 1.
- **Fix.** A greeting names the protocol, and a keeper stops with the reason if a working cluster has another. The coordinator's record has format 2, for which earlier versions do not stand.
- **Test.** tests/lives/test_departures.py, `test_a_keeper_of_an_earlier_version_is_turned_away`.
- **Cost.** An earlier version cannot coordinate a cluster that this one has. One that starts before there is a coordinator keeps running, and logs why it cannot join.
