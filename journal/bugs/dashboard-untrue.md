# The dashboard said things that were not so

A model watching real jobs in a browser found these. Each has a test in tests/cluster/dashboard/test_truth.py.

| Showed as | Cause | Fix |
|---|---|---|
| "2 tasks kept" of 200,000, and no reason for the stop | It counted only the trunk, and took the trunk's planned stop for this one | The history has the groups' count, and stops are matched by their reasons |
| No cost for the loss of a group's machine | Only attempts had costs | The history lists the groups' losses |
| A pause of 0.2 s after 28 s without a coordinator | The next coordinator dates an attempt's end | It uses the time at which the keeper last heard one. If none saw that, the pause is counted from the checkpoint, as "at most". |
| A peak of 30 times the task rate | The trunk's count leaps by a group's tasks as its result returns | The rate is the sum of the nodes' |
| A loss's cost went after 20 later jobs | It came from the last 20 to end | The last 50 that restarted are sent too |
| A job that had given way counted as running | So it is in its record | It counts as queued, in `/metrics` too |
| An error's first line was cut at 400 bytes | Every line was | The first is whole |
| A drain was a red failure | The events ignored the list of leavers | They name the notice and the end of the drain |
| Next showed the middle of a page | The table kept its place | It goes to the top |
| "Attempt 2 began on 1 machine" beside 1 attempt and 4 machines | A trunk's move is an attempt only to keepers | It makes no event |
| The search minded case beyond ASCII, and did nothing without a coordinator | | It folds Unicode, and filters the last page |
| One machine's hottest promises passed for the cluster's, and an idle machine was never the least loaded | | None are shown without a coordinator, and idle nodes read 0 |

**Cost.** Up to 50 more short histories in each refresh.
