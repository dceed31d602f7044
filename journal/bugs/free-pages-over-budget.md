# Free pages stayed resident beyond the budget

- **Found by** a model restoring [eased tests](../testing/eased-tests.md).
- **Showed as** 75 to 76 MiB resident in `after_promises` and `shifting`, where the manual allows 74.
- **Cause.** The heap could always keep 2 MiB, or a 32nd, more than the budget. That slack is needed only when live data nearly fills it.
- **Fix.** The slack is counted from the live bytes, and the limit is never below the budget. Both cases now peak under 72 MiB.
- **Test.** tests/budget/budget_test.py, `OneWorker`.
- **Cost.** Free pages go back to the system up to a 32nd of the budget sooner.
