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

## Two sides of a partition

- **Found by** the model that wrote the fix above, by reading. It was then reproduced in network namespaces.
- **Showed as** two faults. A forced command that reached only the coordinator locked out the majority. And an unfinished change that was forced on the minority had the generation of the majority's new set,
  so that half the time `keeper --credentials` kept the wrong one.
- **Cause.** `--force` went on with any one keeper, and a generation was taken only from the sets on the disks that it reached.
- **Fix.** A command reserves its generation on most of the machines that are up before it makes its set. So two cannot begin on two sides, and a later one outranks what an earlier one left anywhere.
- **Test.** tests/keepers/test_cut_off.py, `CutRekeyTest`.
- **Cost.** One more call and a synced write on each keeper. `--force` is refused if half of the machines that are up cannot be reached.
- **Later.** Two [could still tie](rekeys-tied.md) if every machine with the reservation was lost before the next command.

## An unfinished change that was forced on a minority

- **Found by** the same model.
- **Showed as** a minority that stayed locked out after the partition, and a `rekey` there that could not be repeated.
- **Cause.** `--force` dropped the change's state, with the old set, however few keepers it had reached.
- **Fix.** If half or more are left out and no coordinator answers in 10 s, the command fails and keeps its state.
- **Test.** `test_a_change_that_was_forced_on_a_minority_can_be_finished_from_there`.

## Keepers of an earlier version

A model reviewing the first fix saw `rekey --force` refused with "give --force", since keepers of e7665cb do not know the claim. It now says to restart them, and offers `--force` only where that helps.
`test_rekey_says_to_restart_keepers_of_an_earlier_version` in tests/keepers/test_commands.py shows it.
