# Several `rekey`s at once split the keepers between sets of credentials

- **Found by** a model checking the record of requests under faults, which saw losers that could never rekey again. The split was read from the code, and then reproduced:
  three commands on three machines left three different sets.
- **Cause.** Nothing excluded a rival. One command could restart a keeper while another was giving the rest a set that ranked higher. Commands in one folder overwrote each other's state,
  and a loser's state stayed for good, with two sets that no keeper accepted.
- **Fix.** A command locks its folder, and claims every keeper before it writes to any; `src/keeper/rekeying.hpp` has the argument. Its set is of a later generation than any on their disks.
  A change that has been overtaken is dropped, and the command begins afresh. A keeper also removes the trial folder that a stop could leave.
  With `--force` that still split the cluster in a random load: a second command found the keepers of the first still suspect, and locked them out. It now waits until each is up or down.
- **Test.** tests/keepers/test_commands.py, `RivalTest`; tests/lives/test_lives.py, `test_a_forced_rekey_does_not_lock_out_a_machine_that_is_suspect_for_a_moment`.
- **Cost.** A `rekey` waits up to 30 s for suspects. For ten seconds after a `rekey` fails, one from another folder is refused.
- **Weighed and not built.** A lock in the catalog would keep a cluster without one from finishing a change. An order among rival sets, which was the first fix, settles the disks but not who has restarted.
- **Left.** `--force` goes on without keepers that it cannot claim, so two such commands on two sides of a cut can still each take their side.
