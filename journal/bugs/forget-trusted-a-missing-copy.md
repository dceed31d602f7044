# `forget` gave up a holder that was last seen without its files

- **Found by** CI, in one run of two of `lives_last_copies`.
- **Showed as** exit 0 from `forget`, for a machine whose `kept` folder had only been moved away, and had the last copy of a result.
- **Cause.** The new account let go any holder that had been found with no copy. The test met that only if the coordinator looked before the machine was killed.
- **Fix.** For `forget`, such a finding excuses nothing, since the disk may only have been unmounted. That is as in 0.3.0.
  The first fix also stopped `retire`, which ends with a `forget`, so a machine that is retiring is still excused.
- **Test.** `test_forget_spares_a_holder_that_was_last_seen_without_its_files` in tests/cluster/lives/test_lives.py, which waits for that look.
