# A file was emitted before the machines that computed it had been audited

- **Found by** a model reading the known issues, and reproduced by another.
- **Showed as** a confirmed file with a damaged program's sum, or with values of two differing libraries.
- **Cause.** Only the emitting machine checked its program, and nobody compared libraries.
- **Fix.** Before each batch of files, an audit passes down a tree of the attempt's keepers. Each asks its domains for their libraries and checks its program. A trunk does the same before it offers groups, and its libraries go with their bundles.
- **Test.** tests/cluster/fences/test_audits.py, for a task and for a group.
- **Cost.** Every machine reads its program again for each round, and an emitted file waits for the slowest. Files that come together share a round.
- **Left.** A program linked with an earlier release lists no libraries, so it gets only the check of its program.
- **Rejected.** Waiting for the next checkpoint costs seconds, and some jobs have none. The coordinator's board does not reach a group's attempt.
