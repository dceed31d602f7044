# A job was done after 2 s, audited or not

- **Found by** a model reviewing the code, and shown by another.
- **Showed as** a wrong result, when a machine whose standard input had decayed was paused at the end.
- **Cause.** One flag meant both that figures were in and that files were checked, and the timeout was meant for the first. A machine that had been given up counted as checked.
- **Fix.** The result is copied only once every working machine has passed. If one is lost first, the job goes on from its checkpoint. Tallies are keyed by the attempt's token, so a deleted job's cannot count for another.
- **Test.** tests/lives/test_lives.py, `test_no_result_counts_until_every_machine_has_checked_its_program`.
- **Cost.** Copying no longer overlaps the audit, and a machine that is lost in that moment costs an attempt.
