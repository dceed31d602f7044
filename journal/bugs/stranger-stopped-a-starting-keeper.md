# A starting keeper exited if another cluster had its peers' ports

- **Found by** the project's own journal.
- **Showed as** "does not accept these credentials", from a keeper whose peer was about to call it from another port.
- **Cause.** That is also how a keeper learns that it has missed a `rekey`, and the two looked alike.
- **Fix.** An authority that `rekey` makes has its cluster and generation in its name. A keeper that has run before stops only if a stranger shows a successor of its own. Otherwise it logs the refusal once, and waits.
- **Test.** tests/cluster/operator/test_returns.py.
- **Cost.** One more handshake with each stranger. A keeper that missed an earlier release's `rekey` now waits, with that line in its log.
