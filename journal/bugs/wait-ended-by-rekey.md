# A `rekey` ended a running `wait`

- **Found by** a model testing the operator's tools.
- **Showed as** exit 1 and "does not accept these credentials", though the job went on and the folder had the new set.
- **Cause.** A command read its credentials once.
- **Fix.** When a keeper refuses them, it looks whether its folder has others. For 30 s after that, a keeper that refuses the new ones counts as not yet restarted.
- **Test.** tests/keepers/test_commands.py, `test_a_wait_outlasts_a_rekey_of_its_folder`.
- **Cost.** None.

## A keeper refused a request as it started again

- **Found by** a model reviewing the fix above.
- **Showed as** "Resource temporarily unavailable" from one `troth wait`, in about 130 rekeys.
- **Cause.** Linux makes no thread for a process that is in `execv`, and the keeper sent that failure as a final refusal.
- **Fix.** A keeper that has agreed to start again hangs up instead, and the client asks again.
- **Test.** tests/keepers/test_commands.py, `test_a_keeper_that_is_starting_again_refuses_no_request`.
