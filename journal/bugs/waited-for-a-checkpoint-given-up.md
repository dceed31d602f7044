# A driver's job waited for a checkpoint that it had given up

- **Found by** a model testing drivers. A review had pointed at the cause.
- **Showed as** a call with no answer. Both holders of a part had been forgotten, and the job had started from its root. A third machine then died, and the job waited for it to bring back the old checkpoint.
- **Cause.** Going to the root left the checkpoint in the record until the next commit.
- **The same mistake.** Two places cleared the checkpoint and forgot the young cut: after the catalog has gone back, and for a job of an earlier release.
- **Fix.** A checkpoint that no machine can have is dropped from the record at once. Only `drop_checkpoint` clears one, and recording a young cut asserts that it has a checkpoint.
- **Cost.** One write to the catalog.
- **Test.** `last_copies_LostPart`.
