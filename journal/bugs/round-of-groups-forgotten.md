# `groups.done` forgot a round

- **Found by** a model testing the core.
- **Showed as** 3 for 6, after a hold and a restart between two rounds.
- **Cause.** A new dispatcher's requests are taken for repeats, except as far as the checkpoint is known to have the earlier results. That was known only from the second commit after them, and none follows a final cut.
- **Fix.** A paused trunk is given no result, so its final cut has all that were given.
- **Test.** `test_a_round_that_ended_before_a_hold_is_counted`.
- **Cost.** See [last-group-ran-again](last-group-ran-again.md).
- **Left.** A round is still forgotten if the root's machine is lost between the first and second commits after it.
