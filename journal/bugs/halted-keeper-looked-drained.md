# A keeper that had halted said the same as one that was drained

- **Found by** the coordinator's simulator, whose model was blamed, and then by a model reviewing the admitted bugs.
- **Showed as** exit 0 and "the cluster has let it go" from keepers that all had notice, two of which had a result's only copies.
- **Cause.** The board had one stage for every keeper that might stop, and a keeper's status did not depend on why it stopped.
- **Fix.** There are three stages. Only `drained`, with two machines that stay, gives status 0 and says that the disk may be destroyed. Any other stop after notice gives 3, and says to keep the disk. That includes a drain that leaves one machine, since the catalog then waits for this one.
- **A tester then found** status 0 for a SIGTERM that came as the keeper was stopping, and a notice that `rekey` wiped. The first now gives 3, and a keeper with notice stops in place of restarting. Neither has a test of its own.
- **Tests.** `StatusTest` in tests/cluster/account/test_last_words.py. The simulator now destroys a disk on the keeper's word, and then demands two copies.
- **Cost.** A unit of systemd needs `SuccessExitStatus=3`. The board's format changed.
