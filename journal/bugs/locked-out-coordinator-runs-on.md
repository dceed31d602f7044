# A coordinator that `rekey --force` locked out runs on

- **Found by** a model reviewing `rekey`. e7665cb does the same.
- **Showed as** an `up` that failed after 60 s, and a `down` over ssh that exited with 0 and left the keeper and its etcd running. Its host had been paused during the change.
- **Cause.** A keeper learns that it is locked out when it greets the others, and a coordinator greets nobody. `up` leaves a running keeper alone, and `down` believes a coordinator that calls it down.
- **Fix.** A coordinator whose catalog does not answer calls the catalog's holders, every 5 s. It stops if all refuse its credentials and its folder has no newer ones.
  In an ordinary `rekey` it has the new set before any other keeper restarts.
- **Test.** tests/cluster/test_upkeep.py, `test_a_coordinator_that_a_forced_change_locked_out_stops_and_gets_it_from_up`.
- **Weighed.** `down` could fail if a listed address refuses its credentials, but another cluster may have a dead machine's port.
- **Reworked.** A model reviewing this saw the coordinator of two stop when another cluster took the dead machine's port. Two holders must now refuse it.
