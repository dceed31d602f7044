# A main() that took over a minute failed its job

- **Found by:** the project's own notes; a model reproduced it.
- **How it showed:** "did not start as a Troth program within a minute".
- **Cause:** The keeper timed each node from its launch.
- **Fix:** Time counts only once the program has started somewhere. A machine then has a minute, or as long as the first took.
  This comes from the work that did not land.
- **Test:** tests/attempts/test_attempts.py, `SlowMainTest` and `LateMainTest`.
- **Cost:** A program that never calls `troth::run` runs until it ends or is cancelled, and `status` says why.
