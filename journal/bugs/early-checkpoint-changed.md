# A changed copy of a checkpoint that 0.3.0 saved is not replaced

- **Found by** a model testing [the patrol of held checkpoints](held-checkpoint-not-repaired.md).
- **Showed as** a job that began from its root. It was held across the upgrade, one holder's files were written over, and the other's disk was wiped 20 s later.
- **Cause.** Those indexes have no hashes, so `CheckpointStore::check` passes any file of the right size. Only a restore notices the damage.
- **Open.** Resuming and holding the job again gives it hashes for the files that it then saves.
- **Weighed.** Condemning such a file for being younger than its index would destroy both copies after a plain `cp -r`, or a move to another `--checkpoint-dir`.
- **Gone.** No job resumes from an earlier release's checkpoint any more; see [one protocol](../storage/one-protocol.md).
