# A drain took the last copy of a checkpoint

- **Found by** [the coordinator's simulator](../testing/coordinator-under-seeds.md), in seed 1,707,495 at 2e2eea31, and then with real processes.
- **Cause.** A resting job's holders had notice, and only one machine that stayed was up. Once that had a copy, the record named it alone. The coordinator still kept the leaving holders, but only from memory. Then the one machine died, and the next coordinator let them go, so the job began again from its root.
- **Fix.** The record names the leaving and absent holders until a part has as many copies as the account wants.
- **Beside it.** `forget` took any attempt to have its checkpoint, even one that had only just been recorded. So it gave up the one named holder without `--force`. It now waits until the attempt is laid out, and the monitor checks parts at `forget` too. With that check and none of these fixes, seed 5,001,581 fails: a machine is forgotten with the last copy of a part, 4 ms after an attempt has begun. The fixes shift that seed, so no test is known to fail for want of this one alone.
- **Wrong guess.** That `forget` was the cause. The first holder had been let go 8 s before.
- **Test.** `account_checkpoints`, `test_the_next_coordinator_knows_of_leaving_holders_if_only_one_machine_had_taken_over`.
