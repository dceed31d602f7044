# A hold stopped a lingering task at once, and said that all was saved

- **Found by** a model testing lingering.
- **Cause.** A lingerer's worker follows the epoch, so the final cut had passed no running task.
- **Fix.** A cut that lacks an awaited lingerer's value counts as having passed a task. A paused domain starts nothing, so that worker takes the value itself.
- **Test.** `lingering`, `test_a_hold_waits_for_it`.
- **Cost.** `hold` waits up to 30 s for it, as for any task.
