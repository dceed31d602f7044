# `rekey` hid its advice for old keepers

- **Found by** CI, in `keepers_repeated_commands`.
- **Showed as** "'ping' is not a request", where `rekey --to` should say to restart keepers of an earlier version.
- **Cause.** The fix for a rekey through a copied folder sent a `ping` first, only so that the client's checks of the folder would run. A refusal of that `ping` ended the command.
- **Fix.** Once those checks have passed, the answer to the `ping` is ignored. It costs nothing.
- **Rejected.** Asking for `status` in its place: that needs a coordinator, and `--to` must work without one.
- **Test.** `test_rekey_says_to_restart_keepers_of_an_earlier_version`, unchanged.
