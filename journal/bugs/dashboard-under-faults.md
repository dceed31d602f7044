# The dashboard was wrong or silent around an election

- **Found by** a model testing the clients.
- **Showed as** counters that fell to 0, events that vanished from the history, and 503 for scrapes while pages were open and machines silent.
- **Cause.** The pulse did not carry network bytes, and a summary between attempts left out what had been spent. A new coordinator inherited only what preceded its own start. Each request waited for its own slow round of keepers.
- **Fix.** Both carry them. A keeper notes when it was away, and asks the others for those events. Requests that wait share one answer.
- **Test.** tests/overview.
- **Cost.** None. The chart's load still has a gap where the new coordinator was away.
