# A backup that dropped file modes failed every job of a cached program

- **Found by:** a model checking histories.
- **How it showed:** "Permission denied; is the keeper's folder mounted noexec?"
- **Cause:** The mode was set only when the file first came.
- **Fix:** Each attempt sets it.
- **Test:** tests/attempts/test_attempts.py, `test_a_program_whose_mode_was_lost_still_runs`.
- **Cost:** Nothing.
