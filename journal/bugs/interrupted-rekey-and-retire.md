# `rekey` and `retire` could not always be finished by repeating them

**Found by** a model testing the operator's tools, and a model reviewing the code.

| How it showed | Cause | Fix |
|---|---|---|
| After an interrupted `rekey` and a restart, `up` and `rekey` each waited for the other | `up` ignored the unfinished change | `up` finishes it. A repeated `rekey` goes on past machines that do not answer, and then names them. |
| A machine that joined between two tries kept the old credentials | The list of machines was saved once | It is brought up to date at each try |
| Two `rekey`s from different folders left rival sets that neither could replace | They were of one generation | Such sets have an order, and a keeper refuses the lesser. That [was not enough](rival-rekeys.md). |
| One full disk left a `rekey` half done, with its `--dir` locked out | Machines took the new set as it came | Each first shows that it can write one (`test_a_full_disk_stops_a_rekey_before_it_begins` in `tests/limits/test_room.py`) |
| A kill between two renames left no credentials | Nothing looked at the new set beside them | Whoever next looks for them finishes the renaming |
| A `retire` that was killed after the keeper stopped said "is down" when repeated | It kept no note | It notes the step in `--dir` |
| `retire --connect X` of X could not forget it | It knew no other address | The note has them |

Changing `DIR/credentials` first was rejected: `down` and `status` would then be locked out of the running keepers.
A `rekey` that finishes an earlier change then always makes a new one, since its user may be there because of a theft. At first it did so only if every machine answered, and a model reviewing the fix
showed `--force` changing nothing. It also showed an old note making a later `retire` skip the stop, so that now asks the cluster whether the machine runs.

**Tests.** `tests/keepers/test_commands.py`, `RepeatedTest`; `tests/security/security_test.cpp`, `AReplacementThatACrashCutShortIsFinished` and `RivalSuccessorsLeaveTheSameSetInEitherOrder`. It costs nothing.

## A repeated `retire` that met the keeper as it stopped

- **Found by** a model that saw the test of a killed retirement hang once under load.
- **Cause.** The command asked once whether the keeper still ran. If it was just stopping, the command then asked a stalled catalog of two for ever.
- **Fix.** A command that finds an earlier one's note goes on as soon as the keeper's host refuses connections.
- **Test.** tests/keepers/test_commands.py, `test_a_repeated_retirement_goes_on_once_the_keeper_that_was_stopping_has_gone`. It costs nothing.

## A crash passes for the stop that an earlier `retire` asked for

- **Found by** a model reviewing the fix, which put the earlier command's note there itself.
- **Showed as** "retired" and exit 0 for a machine that crashed while the command waited. It was forgotten, but had no mark, and rejoined at its next start.
- **Cause.** With a note, a closed port counts as the stop. The note is written before the keeper is asked, and a keeper that has gone cannot say whether it left its mark.
- **Fix.** The note goes as soon as the keeper answers without its mark, or declines to stop.
- **Test.** tests/keepers/test_commands.py, `test_a_machine_that_crashes_while_a_repeated_retire_waits_is_not_called_retired`. It costs nothing.
- **Left.** A command that is killed between the note and its next call leaves the note. If the machine crashes before the command is repeated, nobody can be asked. See tests/open/test_upkeep.py.

## A forced `rekey` left out the catalog, and could not be finished

- **Found by** a model reading the code, and shown by another on seven machines.
- **Showed as** a cluster split for good. Three of five holders could not take the new set, and kept the catalog under the old one. The other four waited, and a second `rekey` failed.
- **Cause.** The command dropped its state, with the old credentials, once most machines had changed. Most machines need not include most holders.
- **Fix.** If any machine is left out, the state stays until a coordinator answers to the new credentials.
- **Test.** tests/cluster/test_upkeep.py, `test_a_forced_change_that_leaves_out_the_catalog_is_finished_by_repeating_it`. It costs nothing.
