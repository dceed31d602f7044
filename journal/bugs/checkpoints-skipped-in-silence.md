# A change of `--checkpoint-dir` skipped some checkpoints in silence

- **Found by** a model testing the operator's tools.
- **Showed as** a held job that began from its root. Its new folder lay inside the keeper's own `checkpoints`, or every account could write to the old one.
- **Cause.** [The move](checkpoints-left-behind.md) passed over a folder that contained its target, and only logged that one was unguarded.
- **Fix.** Jobs move into an inner folder too, and other keepers' folders there stay. An unguarded folder cannot be trusted, so the keeper refuses to start, and says how to guard it or go on without it.
- **Tests.** The last two in tests/cluster/account/test_moved_checkpoints.py.
- **Cost.** That refusal, if the folder is the user's and is not empty.
- **No bug.** A folder that cannot be read is a lost disk, as it is with no change of path. The keeper logs that and starts, and jobs use their other copies. A refusal would keep down the very machine whose dead disk is being replaced.
