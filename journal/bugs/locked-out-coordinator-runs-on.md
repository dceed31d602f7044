# A coordinator that `rekey --force` locked out runs on

Open, and shown by tests/open/test_upkeep.py. There was no prototype.

- **Found by** a model reviewing `rekey`. e7665cb does the same.
- **Showed as** an `up` that failed after 60 s, and a `down` over ssh that exited with 0 and left the keeper and its etcd running. Its host had been paused during the change.
- **Cause.** By the code, a keeper learns that it is locked out when it greets the others, and a coordinator greets nobody. `up` leaves a running keeper alone, and `down` believes a coordinator that calls it down.
- **Weighed.** `down` could fail if a listed address refuses its credentials, but another cluster may have a dead machine's port. A coordinator that stopped when all others refuse it would also stop during an ordinary `rekey`, just before its own restart.
