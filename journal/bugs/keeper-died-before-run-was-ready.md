# `troth run` did not revive a keeper that died before the cluster was ready

- **Found by** a model checking a record of requests.
- **Showed as** exit 1 after a minute, blaming the catalog.
- **Cause.** Keepers were watched only once all had joined.
- **Fix.** They are watched during that wait too.
- **Test.** tests/clients/test_early_loss.py.
- **Cost.** None.
