# A crash between two `retire`s passed for the stop

- **Found by** the model that made `retire` repeatable.
- **Showed as** "is retired" for a machine that rejoined at its next start.
- **Cause.** The command's note is made before the keeper is told, and a silent keeper was taken to have obeyed.
- **Fix.** A keeper that retires tells two others, and the repeated command asks them. The catalog cannot be the witness, since that of two machines stalls.
- **Test.** The last of tests/cluster/account/test_stalls.py.
- **Cost.** If those two have restarted since, the repeated command asks for `troth forget`.
