# A keeper left its checkpoints behind

- **Found by** a model testing the operator's tools.
- **Showed as** a held job that began from its root, after its cluster was copied and started with `--restored`, or was given a new `--checkpoint-dir`.
- **Cause.** A keeper took its old folder under `--checkpoint-dir` only if its own old folder was gone, lest it rob an original. And it did not know its earlier `--checkpoint-dir`.
- **Fix.** A copy starts only once it is told what it is, and `--copy` gives the folder another name. So that test is gone. The settings note the last `--checkpoint-dir`, and a starting keeper moves the files.
- **Test.** tests/cluster/account/test_moved_checkpoints.py.
- **Cost.** A move to another file system copies and syncs the checkpoints before the keeper answers.
- **A regression.** Files first moved one by one, so a disk that was too small left two useless halves. A model testing this fix found it. Now none goes until all are copied, and the keeper refuses such a disk.
