# An error with the words "out of memory" was taken for Troth's own

- **Found by:** a model testing the clients.
- **How it showed:** With a machine down, the job waited for it without end.
- **Cause:** The keeper searched the error's text.
- **Fix:** The node's message has a flag, from the budget.
- **Test:** tests/attempts/test_attempts.py, `test_a_failure_is_not_judged_by_its_words`.
- **Cost:** Nothing.
