# A job's history did not say why its groups started again

- **Found by** the authors of groups, who listed it as open.
- **Showed as** `group_losses` with a time and a cost, but no machine or reason.
- **Cause.** The reason never left the dispatcher.
- **Fix.** Its tally carries the latest, which the history keeps as `because`.
- **Test.** `test_the_history_says_why_a_group_started_again`.
- **Cost.** Up to 300 bytes in a tally, and for each of an attempt's last eight losses.
- **Not changed.** `attempts` numbers the trunk's, as logs and traces do. Those of groups are `groups.restarts` and `groups.moved`.
